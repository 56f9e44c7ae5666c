// What crosses into Kotlin in ways that the guide's program does not try. The plant has a hold on SN-1.

import twinlaw.tablet.Attachment
import twinlaw.tablet.Change
import twinlaw.tablet.Listener
import twinlaw.tablet.PartStatus
import twinlaw.tablet.Patch
import twinlaw.tablet.Settings
import twinlaw.tablet.Status
import twinlaw.tablet.Tablet
import twinlaw.tablet.TabletException
import twinlaw.tablet.Taken
import java.time.Instant
import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.TimeUnit

fun main(args: Array<String>) {
    val (folder, plant) = args
    val heard = LinkedBlockingQueue<Change>()
    val listener =
        object : Listener {
            override fun partsChanged(changes: List<Change>) = changes.forEach(heard::put)

            override fun statusChanged(status: Status) = error("a bug in the app")
        }
    Tablet(folder, Settings(peers = listOf(plant))).use { tablet ->
        check(runCatching { tablet.reading("SN-1") }.exceptionOrNull() is TabletException.NoSuchPart)
        val refusal = runCatching { tablet.record(listOf(Patch.Measure("SN-1", "bore", "12,7"))) }.exceptionOrNull()
        check(refusal is TabletException.BadInput && "12,7" in refusal.message.orEmpty()) { "$refusal" }
        val halved = runCatching { tablet.record(listOf(Patch.Note("SN-1", "📏".take(1)))) }.exceptionOrNull()
        check(halved is TabletException.BadInput) { "$halved" }

        tablet.setListener(listener)
        tablet.follow(listOf("SN-1"))
        check(heard.poll(2, TimeUnit.MINUTES) == Change("SN-1", PartStatus.HELD, null, false))
        val (hold) = tablet.reading("SN-1").holds
        check(hold.reference == "NCR-1")

        val time = Instant.parse("2026-03-02T07:05:09.250Z")
        val photo = Attachment("burr.png", "image/png", ByteArray(70_000) { it.toByte() })
        tablet.record(listOf(Patch.Note("SN-1", "Größe 📏", photo, taken = Taken.At(time), fields = mapOf("lot" to "7"))))
        val note = tablet.trail("SN-1").last()
        check(note.text == "Größe 📏" && note.at == time && note.fields == mapOf("lot" to "7")) { "$note" }
        check(tablet.photo(note.attachment!!.id).contentEquals(photo.content))
    }
    // Closing has freed the folder, although that call never reached the library.
    Tablet(folder).close()
    println("done")
}
