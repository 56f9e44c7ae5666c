//! Tables in the layouts of common programs load with no options, and are judged by their own limits.

use crate::{alone, assert_twins, for_part};

#[test]
fn a_calypso_table_has_short_rows_and_an_end() {
    let text = "planid\tpartnb\tid\ttype\tidsymbol\tactual\tnominal\tuppertol\tlowertol\tdeviation\texceed\t\
        warningLimitCF\tfeatureid\tfeaturesigma\tcomment\tmmc\tgroupname\tdatumAid\tnatuppertolid\tdecimalplaces\t\
        featurePosX\tunit\tgroup1\tgroup2\t\n\
        Hub\t4\tSeat_D\tdiameter\tD1\t@\t30.00\t0.02\t0.00\t\t\t100.0\tSeat\t0.001\t\t\tSeats\t\t1\t3\t1.0\tmm\tSeats\n\
        Hub\t4\tFace\tflatness\tF1\t0.004\t0.00\t0.01\t0.00\t0.004\t\t100.0\tTop\t0.001\t\t\t\tA\t1\t3\t0.0\tmm\n\
        END\n";
    assert_twins("hub_chr.txt", text, "30.03", "30.01");
}

#[test]
fn a_pc_dmis_report_has_labels_and_axes() {
    let text = "PART NAME :,Hub,,REV NUMBER :,C\nSER NUMBER :,S1,,STATS COUNT :,1\n\n\
        Dimension,Description,Feature,Axis,Nominal,Meas,+Tol,-Tol,Bonus,Dev,OutTol,Max,Min\n\
        LOC1,Location,CIR1,X,25.000,25.010,0.050,0.050,,0.010,0.000,25.010,25.010\n\
        LOC1,Location,CIR1,D,8.000,8.010,0.050,0.050,0.060,0.010,0.000,@,8.005\n\
        LOC1,Location,CIR1,TP,0.000,0.120,0.100,,0.060,0.120,0.000,,\n\
        FLAT1,Flatness,PLN1,M,0.000,0.020,0.050,0.000,,0.020,0.000,0.011,-0.009\n";
    assert_twins("hub.csv", text, "8.070", "8.020");
}

#[test]
fn a_table_of_elements_has_semicolons_and_decimal_commas() {
    let text = "No.;Element;Characteristic;Nominal;Up Tol;Lo Tol;Actual;Deviation;Out of spec\n\
        1;Circle 1;Diameter;12,000;0,050;-0,050;12,010;0,010;\n\
        2;Circle 2;Diameter;20,000;0,050;-0,050;@;;\n";
    assert_twins("hub.csv", text, "20,070", "20,020");
}

#[test]
fn a_first_article_form_has_numbered_headings_and_serves_as_its_own_plan() {
    let text = "AS9102 First Article Inspection Report\n\
        Form 3: Characteristic Accountability, Verification and Compatibility Evaluation\n\
        1. Part Number,2. Part Name,3. Serial Number,4. FAIR Identifier\nHUB-2,Hub,S1,F-77\n\
        5. Char. No.,6. Reference Location,7. Characteristic Designator,8. Requirement,9. Results,\
        10. Designed / Qualified Tooling,11. Nonconformance Number,12. Additional Data / Comments\n\
        1,Sht 1 B4,Key,Ø.500 ±.002,@,N/A,N/A,\n\
        2,Note 3,Minor,Mark per AS478-2,Accept,N/A,N/A,\n\
        3,Sht 1 C2,Minor,1/4-20 UNC-2B,Conforms,TG-14,N/A,Go/no-go gauge\n\
        Signature,A. Weber,,Date,2026-03-02\n";
    assert_twins("fair.csv", text, ".503", ".501");
    let plan = twinlaw_files::plan("fair.csv", text.replace('@', "").as_bytes(), &Default::default(), &alone).unwrap();
    assert_eq!(plan.characteristics.len(), 3);
}

#[test]
fn a_layout_with_no_headings_is_not_sent_after_an_option() {
    let text = "// Result\nRq;0,41;um;\nRt;3,20;um;\n";
    let cause = twinlaw_files::patches("a.txt", text.as_bytes(), &for_part("S1"), &alone).unwrap_err().cause;
    assert!(cause.contains("not supported") && !cause.contains("--column"), "{cause}");
}
