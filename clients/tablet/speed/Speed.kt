// The same work as `shift` in run.py, which starts this. It prints each call's name and milliseconds as a line of JSON.

import twinlaw.tablet.Patch
import twinlaw.tablet.Tablet
import kotlin.system.measureNanoTime

private const val REPEATS = 30

private fun values(
    parts: List<String>,
    characteristics: Int,
) = parts.flatMap { part -> List(characteristics) { Triple(part, "C$it", "12." + "${it * 37 % 1000}".padStart(3, '0')) } }

private fun Tablet.measure(values: List<Triple<String, String, String>>) = record(values.map { (p, c, v) -> Patch.Measure(p, c, v) })

private fun timed(
    name: String,
    call: () -> Unit,
) = println("""["$name", ${measureNanoTime(call) / 1e6}]""")

fun main(args: Array<String>) {
    val (folder, plant) = args
    val few = List(10) { "S$it" }
    val many = List(400) { "L$it" }
    Tablet(folder).use { tablet ->
        tablet.follow(few)
        tablet.sync(plant)
        repeat(REPEATS) {
            timed("record 1 value") { tablet.measure(values(few.take(1), 1)) }
            timed("load 20 rows") { tablet.loadFile("$it.csv") }
            timed("read 20 characteristics") { tablet.reading(few[0]) }
            timed("list 10 parts") { tablet.workList() }
            timed("sync 21 values") { tablet.sync(plant) }
        }
        tablet.follow(many + "wide")
        tablet.sync(plant)
        tablet.measure(values(listOf("wide"), 2000))
        repeat(5) {
            timed("read 2,000 characteristics") { tablet.reading("wide") }
            timed("list 50,000 values to measure") { tablet.workList() }
        }
        val rows = values(many, 125)
        timed("record 50,000 values") { tablet.measure(rows) }
        timed("load 50,000 rows") { tablet.loadFile("$REPEATS.csv") }
        timed("list 400 measured parts") { tablet.workList() }
        timed("sync 102,000 values") { tablet.sync(plant) }
    }
}
