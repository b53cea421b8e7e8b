//! `etg top`: a live view of the status. It survives restarts of the cluster, outages of the store, and even a new store.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Result, ensure};
use crossterm::event::{Event, EventStream, KeyCode, KeyModifiers};
use etg_status::words::{count, sanitize, seconds};
use etg_status::{ClusterStatus, Condition, Observer, Sample, Verdict};
use futures::StreamExt;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, BorderType, Padding, Paragraph, Sparkline};
use ratatui::{DefaultTerminal, Frame};
use tokio::signal::unix::{SignalKind, signal};

use super::ClusterFlags;
use super::tables::{self, FIGURE_NAME_COLUMNS, Table, Tone};
use crate::terminal::{fit, time, wrap};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// From this width on, streams and nodes stand side by side.
const WIDE_COLUMNS: u16 = 132;
const PAGE_ROWS: isize = 10;

pub async fn run(flags: ClusterFlags) -> Result<()> {
    ensure!(std::io::stdout().is_terminal(), "this needs a terminal; try `etg status --json`");
    // Report invalid flags before switching to the alternate screen.
    let watched = flags.find_cluster().await?;
    let result = show(&mut ratatui::try_init()?, &flags, watched).await;
    ratatui::restore();
    result
}

async fn show(
    terminal: &mut DefaultTerminal,
    flags: &ClusterFlags,
    watched: Result<Observer, ClusterStatus>,
) -> Result<()> {
    let snapshots =
        futures::stream::unfold((watched, Duration::ZERO), async |(mut watched, delay)| {
            tokio::time::sleep(delay).await;
            Some((take_snapshot(flags, &mut watched).await, (watched, REFRESH_INTERVAL)))
        });
    let (mut snapshots, mut events) = (std::pin::pin!(snapshots), EventStream::new());
    let mut terminate = signal(SignalKind::terminate())?;
    let verdict = Verdict { condition: Condition::Backlog, sentence: "Asking the nodes…".into() };
    let mut screen = Screen {
        title: sanitize(&flags.store.location.to_string(), 200),
        status: ClusterStatus { verdict, ..ClusterStatus::default() },
        focus: 0,
        scrolls: [0; 2],
    };
    loop {
        terminal.draw(|frame| screen.draw(frame))?;
        tokio::select! {
            Some(status) = snapshots.next() => screen.status = status,
            _ = terminate.recv() => return Ok(()),
            event = events.next() => match event.transpose()? {
                Some(event) if screen.handle(&event) => {}
                _ => return Ok(()),
            },
        }
    }
}

/// Takes a snapshot. Nodes respond only for their own store, so if none responds, this checks
/// whether the store was replaced. The known addresses are kept while the store does not answer.
async fn take_snapshot(
    flags: &ClusterFlags,
    watched: &mut Result<Observer, ClusterStatus>,
) -> ClusterStatus {
    let status = match watched {
        Ok(observer) => observer.status().await,
        Err(status) => status.clone(),
    };
    if status.nodes.is_empty()
        && let Ok(found) = flags.find_cluster().await
        && watched.as_ref().ok().is_none_or(|known| {
            found.as_ref().is_ok_and(|found| found.store_id() != known.store_id())
        })
    {
        *watched = found;
    }
    status
}

struct Screen {
    title: String,
    status: ClusterStatus,
    /// Streams are 0, and nodes 1.
    focus: usize,
    scrolls: [usize; 2],
}

impl Screen {
    /// Handles a terminal event. Returns `false` to quit.
    fn handle(&mut self, event: &Event) -> bool {
        let Some(key) = event.as_key_press_event() else { return true };
        let rows = match key.code {
            KeyCode::Char('q') | KeyCode::Esc => return false,
            KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return false,
            KeyCode::Tab | KeyCode::BackTab | KeyCode::Left | KeyCode::Right => {
                self.focus ^= 1;
                0
            }
            KeyCode::Down | KeyCode::Char('j') => 1,
            KeyCode::Up | KeyCode::Char('k') => -1,
            KeyCode::PageDown | KeyCode::Char(' ') => PAGE_ROWS,
            KeyCode::PageUp => -PAGE_ROWS,
            KeyCode::Home => isize::MIN,
            KeyCode::End => isize::MAX,
            _ => 0,
        };
        self.scrolls[self.focus] = self.scrolls[self.focus].saturating_add_signed(rows);
        true
    }

    fn draw(&mut self, frame: &mut Frame) {
        let summary = self.summary(frame.area().width.into());
        let plot_rows = match frame.area().height {
            0..20 => 0,
            rows => (rows / 5).clamp(5, 8),
        };
        let rows = [summary.height() as u16, plot_rows].map(Constraint::Length);
        let layout =
            Layout::vertical([rows[0], rows[1], Constraint::Fill(1), Constraint::Length(1)]);
        let [top, plots, lists, bottom] = frame.area().layout(&layout);
        frame.render_widget(summary, top);
        let halves = Layout::horizontal([Constraint::Fill(1); 2]);
        let [left, right] = plots.layout(&halves);
        self.plot(frame, left, "Wait", Color::Yellow, 2.0, Sample::longest_wait_seconds);
        self.plot(frame, right, "Spans/s", Color::Cyan, 1.0, |sample| sample.spans_per_second);

        let tables = [tables::streams(&self.status), tables::nodes(&self.status, false)];
        if lists.width >= WIDE_COLUMNS {
            for (index, area) in lists.layout::<2>(&halves).into_iter().enumerate() {
                self.list(frame, area, index, &tables, false);
            }
        } else {
            self.list(frame, lists, self.focus, &tables, true);
        }
        let keys = "q quit   Tab streams or nodes   ↑↓ scroll   ";
        let taken = time(self.status.time_millis.saturating_mul(1000));
        let clock = format!("  {} UTC", taken.get(11..19).unwrap_or_default());
        let keys_width = usize::from(bottom.width).saturating_sub(clock.len());
        let line = fit(&format!("{keys}{}", self.title), keys_width) + &clock;
        frame.render_widget(Line::from(line).dim(), bottom);
    }

    fn summary(&self, width: usize) -> Text<'static> {
        let (mark, tone) = tables::mark(self.status.verdict.condition);
        let verdict = wrap(&format!("{mark} {}", self.status.verdict.sentence), width, "  ");
        let mut lines: Vec<_> =
            verdict.lines().map(|line| Line::styled(line.to_owned(), style(tone).bold())).collect();
        // Room for most verdicts, so that the screen does not jump.
        lines.resize(lines.len().clamp(2, 4), Line::default());
        for (name, value) in tables::figures(&self.status) {
            lines.push(Line::from(vec![fit(name, FIGURE_NAME_COLUMNS).dim(), value.into()]));
        }
        let warnings = self.status.warnings.iter().take(2);
        lines.extend(warnings.map(|warning| Line::from(format!("! {warning}")).bold()));
        lines.into()
    }

    /// The history, with the newest at the right, on a scale that reaches at least to `scale_min`.
    fn plot(
        &self,
        frame: &mut Frame,
        area: Rect,
        name: &str,
        colour: Color,
        scale_min: f64,
        of: fn(&Sample) -> f64,
    ) {
        let (history, columns) = (&self.status.history, usize::from(area.width.max(3)) - 2);
        let step = history.len().div_ceil(columns).max(1);
        let peak = |samples: &[Sample]| samples.iter().map(of).fold(0.0, f64::max);
        let mut bars: Vec<_> = history.rchunks(step).map(|s| (peak(s) * 1e3) as u64).collect();
        bars.resize(columns, 0);
        bars.reverse();
        let top = peak(history);
        let most = if name == "Wait" { seconds(top) } else { count(top as u64) };
        let span = format!(" last {} ", seconds((step * columns) as f64));
        let block = boxed().title(format!(" {name}, at most {most} "));
        let block = block.title_bottom(Line::from(span).dim().right_aligned());
        let plot = Sparkline::default().data(bars).max((top.max(scale_min) * 1e3) as u64);
        frame.render_widget(plot.style(colour).block(block), area);
    }

    /// Draws one table. If it is `alone` on the screen, its title also summarises the other table.
    fn list(&mut self, frame: &mut Frame, area: Rect, index: usize, all: &[Table; 2], alone: bool) {
        let title = |which: usize| {
            let rows = &all[which].rows;
            let bad = rows.iter().filter(|(_, tone)| *tone == Tone::Bad).count();
            let trouble = if bad > 0 { format!(", {bad} ✗") } else { String::new() };
            let title =
                Line::from(format!(" {} {}{trouble} ", rows.len(), ["streams", "nodes"][which]));
            let title = if bad > 0 { title.red() } else { title };
            if which == self.focus { title.not_dim().reversed() } else { title }
        };
        let titles = (0..2).filter(|&which| alone || which == index).map(title);
        let mut block = titles.fold(boxed().padding(Padding::horizontal(1)), Block::title);
        let (inner, table) = (block.inner(area), &all[index]);
        let visible = usize::from(inner.height.saturating_sub(1));
        let scroll = self.scrolls[index].min(table.rows.len().saturating_sub(visible));
        self.scrolls[index] = scroll;
        if let Some(rest @ 1..) = table.rows.len().checked_sub(scroll + visible) {
            block = block.title_bottom(Line::from(format!(" {rest} more ↓ ")).right_aligned());
        }
        let mut lines =
            table.lines(inner.width.into()).map(|(l, tone)| Line::styled(l, style(tone)));
        let heading = lines.next().map(Line::bold);
        let lines: Vec<_> = heading.into_iter().chain(lines.skip(scroll).take(visible)).collect();
        frame.render_widget(Paragraph::new(lines).block(block), area);
    }
}

fn boxed() -> Block<'static> {
    let block = Block::bordered().border_type(BorderType::Rounded).style(Color::Reset);
    block.border_style(Color::DarkGray).title_style(Color::Reset)
}

fn style(tone: Tone) -> Style {
    match tone {
        Tone::Bad => Color::Red.into(),
        Tone::Warning => Color::Yellow.into(),
        Tone::Good => Color::Green.into(),
        Tone::Plain => Style::new(),
        Tone::Faint => Style::new().dim(),
    }
}
