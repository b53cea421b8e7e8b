//! Formats the figures of reports.

use std::fmt;
use std::time::Duration;

/// A Markdown table whose columns also line up in a terminal. All but the first hold figures.
pub struct Table {
    rows: Vec<Vec<String>>,
}

impl Table {
    pub fn new(headings: &[&str]) -> Self {
        Self { rows: vec![headings.iter().map(|&heading| heading.into()).collect()] }
    }

    pub fn add(&mut self, cells: impl IntoIterator<Item = String>) {
        let row: Vec<_> = cells.into_iter().collect();
        assert_eq!(row.len(), self.rows[0].len(), "a row needs a cell for each heading");
        self.rows.push(row);
    }
}

impl fmt::Display for Table {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let width =
            |column: usize| self.rows.iter().map(|row| row[column].len()).fold(0, usize::max);
        let widths: Vec<_> = (0..self.rows[0].len()).map(width).collect();
        let rule: Vec<_> = widths.iter().map(|&width| "-".repeat(width)).collect();
        for row in [&self.rows[0], &rule].into_iter().chain(&self.rows[1..]) {
            write!(output, "| {:1$} |", row[0], widths[0])?;
            for (cell, &width) in row.iter().zip(&widths).skip(1) {
                write!(output, " {cell:>width$} |")?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}

/// `part` as a percentage of `whole`.
pub fn share(part: usize, whole: usize) -> String {
    format!("{:.2}%", 100.0 * part as f64 / whole.max(1) as f64)
}

/// The shortest of `waits` that at least `percent` of them do not exceed.
pub fn percentile(waits: &[Duration], percent: usize) -> Option<Duration> {
    let mut waits = waits.to_vec();
    waits.sort();
    waits.get((waits.len() * percent).div_ceil(100).saturating_sub(1)).copied()
}

/// The cells for the median, the 95th and the 99th percentile.
pub fn wait_cells(waits: &[Duration]) -> [String; 3] {
    [50, 95, 99].map(|percent| match percentile(waits, percent) {
        Some(wait) => format!("{:.1} s", wait.as_secs_f64()),
        None => "-".into(),
    })
}
