//! Imports a roster from a CSV file with the columns `vantage`, `region` and, optionally, `cell`.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use floodwatch_config::CellEntry;
use floodwatch_model::names::{CellName, RegionName, VantageId};

/// Spreadsheets choose among these by locale.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Room for a title and notes above the header.
const HEADER_WITHIN_ROWS: usize = 20;

struct Columns {
    vantage: usize,
    region: usize,
    cell: Option<usize>,
    width: usize,
}

impl Columns {
    /// None if the row is not the header.
    fn find(row: &StringRecord) -> Result<Option<Self>> {
        let column = |name: &str| {
            let mut found = row.iter().enumerate().filter(|(_, field)| field.eq_ignore_ascii_case(name));
            let first = found.next().map(|(index, _)| index);
            ensure!(found.next().is_none(), "two columns are named {name}: rename one");
            Ok(first)
        };
        let (required, cell) = (column("vantage")?.zip(column("region")?), column("cell")?);
        Ok(required.map(|(vantage, region)| Self { vantage, region, cell, width: row.len() }))
    }

    fn read(&self, row: &StringRecord) -> Result<(VantageId, RegionName, CellName)> {
        ensure!(row.iter().skip(self.width).all(str::is_empty), "it has more fields than the header");
        let field = |index| row.get(index).unwrap_or_default();
        let (vantage, region) = (field(self.vantage), field(self.region));
        let id = vantage
            .strip_suffix(".0")
            .unwrap_or(vantage)
            .parse()
            .with_context(|| format!("vantage is {vantage:?}: write digits only, such as 1250"))?;
        let cell = self.cell.map(field).filter(|cell| !cell.is_empty()).unwrap_or(region);
        Ok((VantageId(id), region.parse().context("region")?, cell.parse().context("cell")?))
    }
}

/// Cells come in the order of their first rows. A row with no cell joins one named after its region.
pub fn import(text: &str) -> Result<Vec<CellEntry>> {
    for delimiter in DELIMITERS {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let mut rows = builder.from_reader(text.as_bytes()).into_records();
        for _ in 0..HEADER_WITHIN_ROWS {
            if let Some(columns) = Columns::find(&rows.next().transpose()?.unwrap_or_default())? {
                return gather(&columns, rows);
            }
        }
    }
    bail!("no header row names the columns vantage and region: add one, such as `vantage,region,cell`")
}

fn gather(
    columns: &Columns,
    rows: impl Iterator<Item = csv::Result<StringRecord>>,
) -> Result<Vec<CellEntry>> {
    let mut cells: Vec<(CellName, RegionName, Vec<VantageId>)> = Vec::new();
    let (mut cell_index, mut row_of) = (HashMap::new(), HashMap::new());
    for row in rows {
        let row = row?;
        if row.iter().all(str::is_empty) {
            continue;
        }
        let number = row.position().map_or(0, |position| position.record() + 1);
        let (vantage, region, cell) = columns.read(&row).with_context(|| format!("row {number}"))?;
        if let Some(first) = row_of.insert(vantage, number) {
            bail!("rows {first} and {number} both list vantage {vantage}: remove one");
        }
        let index = *cell_index.entry(cell.clone()).or_insert(cells.len());
        if index == cells.len() {
            cells.push((cell.clone(), region.clone(), Vec::new()));
        }
        let (_, home, roster) = &mut cells[index];
        ensure!(*home == region, "row {number}: cell {cell} is in both {home} and {region}: rename one cell");
        roster.push(vantage);
    }
    ensure!(!cells.is_empty(), "there is no row below the header");
    let entry = |(name, region, roster): (_, _, Vec<_>)| CellEntry {
        name,
        region,
        vantages: roster.into_iter().collect(),
        judges: Vec::new(),
    };
    Ok(cells.into_iter().map(entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cells(text: &str) -> Vec<String> {
        import(text).unwrap().iter().map(|c| format!("{}/{}: {}", c.region, c.name, c.vantages)).collect()
    }

    #[test]
    fn reads_a_spreadsheet_export_like_a_clean_file() {
        for text in [
            "vantage,region,cell\n1,eu,ams\n2,eu,ams\n9,us,\n4,eu,ams\n",
            "\u{feff}Vantage;Region;Cell\r\n1;eu;ams\r\n;;\r\n2;eu;ams\r\n9;us\r\n4;eu;ams;;",
            "Roster, March\n\ncell\trouter\tregion\tvantage\nams\ta\teu\t 1\nams\tb\teu\t2\n\tc\tus\t9\n\"ams\"\td\teu\t4\n",
        ] {
            assert_eq!(cells(text), ["eu/ams: 1-2, 4", "us/us: 9"], "{text:?}");
        }
    }

    #[test]
    fn names_the_cause_of_a_bad_row() {
        for (text, cause) in [
            ("1,eu\n", "no header row"),
            ("vantage,region\n", "no row below"),
            ("vantage,region\n1,eu\n1,us\n", "rows 2 and 3 both list vantage 1"),
            ("vantage,region\n1.250,eu\n", "row 2: vantage is \"1.250\""),
            ("vantage,region\n1,250,eu\n", "row 2: it has more fields"),
            ("vantage,region\n1,\n", "row 2: region"),
            ("vantage,region\n1,eu\n#N/A,eu\n", "row 3: vantage is \"#N/A\""),
            ("vantage,region,cell\n1,eu,a\n2,us,a\n", "cell a is in both eu and us"),
        ] {
            let error = format!("{:#}", import(text).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
