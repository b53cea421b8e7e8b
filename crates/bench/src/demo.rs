//! `etg demo`: a small sale with an incident in it, on a real cluster.

use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fs, mem, thread};

use anyhow::{Result, bail, ensure};
use console::{Term, style, truncate_str};
use etg_traffic::{Burst, Settings};
use indicatif::{DecimalBytes, HumanCount};

use crate::figures::Figures;
use crate::process::Process;
use crate::scenario::Setup;
use crate::scratch::Scratch;
use crate::trial::{self, Running};
use crate::{follower, interrupt};

const PAGE_ADDRESS: &str = "127.0.0.1:16686";
const RATE: u64 = 100_000;
/// Traces come by the hundred. One is shown this often, and the rest are counted.
const READING_TIME: Duration = Duration::from_millis(2_500);
/// A trace that is shown has enough lines to be a tree, and few enough to take in.
const SHOWN_LINES: std::ops::RangeInclusive<usize> = 6..=13;

/// Watch a small cluster find the error traces in live traffic
#[derive(clap::Args, Debug)]
pub struct Args {
    /// Length of the traffic. Each second takes 27 MB of scratch space
    #[arg(long, default_value_t = 25, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Where to keep files meanwhile [default: /dev/shm if it has room, else the temp folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

/// Runs the demonstration. Fails if the cluster breaks a promise.
pub fn run(args: Args) -> Result<()> {
    let sale = Setup::sale("demo", env::current_exe()?, fastrand::u64(..1_000_000_000));
    let length = Duration::from_secs(args.seconds);
    let traffic = Settings {
        streams: 4,
        rate: RATE,
        spans: RATE * args.seconds,
        reach: 5_000,
        opening: UNIX_EPOCH.elapsed()?.as_secs().try_into()?,
        burst: Some(Burst { start: length * 2 / 5, length: length * 3 / 10, share: 0.2 }),
        ..sale.traffic
    };
    let setup = Setup {
        seconds: args.seconds,
        traffic,
        script: show_traces,
        collectors: 8,
        memory_bytes: 128_000_000,
        shares_network: true,
        ..sale
    };

    let scratch = interrupt::guard(|| Scratch::create(args.dir.as_deref(), setup.scratch_bytes()))?;
    let (_query, url) = serve_page(&setup, &scratch)?;
    let (mut out, url) = (io::stdout(), style(url).cyan().bold().underlined());
    writeln!(
        out,
        "{}\n400 services write {} spans a second to {} streams. 1 trace in 200 fails.\n\
         {} collector processes find those traces, and the cluster outputs them whole.\n\
         A few are shown as they come. This takes {} s; Ctrl-C stops it and cleans up.\n\n\
         Open {url} now, to see the incident begin.\n",
        style("A ticket sale opens.").bold(),
        HumanCount(RATE),
        setup.traffic.streams,
        setup.collectors,
        setup.seconds,
    )?;
    let figures = interrupt::guard(|| trial::run_in(&setup, &scratch))?;
    let failures = figures.failures().join(", ");
    ensure!(failures.is_empty(), "{failures}, with seed {}\n{}", figures.seed, figures.verdict);
    write!(out, "{}", closing_words(&figures, &setup))?;
    if out.is_terminal() && io::stdin().is_terminal() {
        fs::remove_dir_all(scratch.streams())?;
        writeln!(out, "\nThe page stays at {url} until you press Ctrl-C.")?;
        while interrupt::check().is_ok() {
            thread::sleep(Duration::from_millis(50));
        }
    }
    Ok(())
}

/// Starts `etg query`, on its usual port if that is free, and returns its address.
fn serve_page(setup: &Setup, scratch: &Scratch) -> Result<(Process, String)> {
    for address in [PAGE_ADDRESS, "127.0.0.1:0"] {
        let mut command = Command::new(&setup.program);
        command.args(["query", "--listen", address, "--store"]).arg(scratch.store());
        command.arg("--index").arg(scratch.path().join("index"));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut query = Process::spawn("etg query", &mut command)?;
        if let Some(url) = BufReader::new(query.take_stdout()).lines().next() {
            return Ok((query, url?));
        }
    }
    bail!("`etg query` did not start")
}

fn show_traces(running: &mut Running) -> Result<()> {
    let (setup, progress) = (running.setup, running.progress);
    let say = |text: String| progress.suspend(|| writeln!(io::stdout(), "{text}"));
    let mut command = follower::cat(&setup.program, running.scratch, &["--follow"]);
    // It writes to our pipe, and cannot see the terminal behind it.
    command.envs(console::colors_enabled().then_some(("CLICOLOR_FORCE", "1")));
    let mut cat = Process::spawn("etg cat", &mut command)?;
    let traces = read_traces(cat.take_stdout());

    let burst = setup.traffic.burst.expect("the demonstration has an incident");
    let mut news = vec![
        (burst.start + burst.length, style("The database is back.").green()),
        (
            burst.start,
            style("Incident: payments-db is out of connections. 1 trace in 5 fails.").red(),
        ),
    ];
    let (mut found, mut next_showing) = (0, Instant::now());
    while running.is_feeding() {
        running.pass(Duration::from_millis(50))?;
        if let Some((_, text)) = news.pop_if(|(time, _)| running.began.elapsed() >= *time) {
            say(format!("{}\n", text.bold()))?;
            // Traces from before the news are still on their way.
            next_showing = Instant::now() + READING_TIME / 2;
        }
        for trace in traces.try_iter() {
            found += 1;
            if Instant::now() >= next_showing && SHOWN_LINES.contains(&trace.len()) {
                say(fit_to_terminal(&trace))?;
                next_showing = Instant::now() + READING_TIME;
            }
        }
        progress.set_message(format!("{} error traces", HumanCount(found)));
    }
    Ok(())
}

/// The lines of each trace in `output`, which has an empty line after each.
fn read_traces(output: impl Read + Send + 'static) -> Receiver<Vec<String>> {
    let (sender, traces) = mpsc::channel();
    thread::spawn(move || {
        let mut trace = Vec::new();
        for line in BufReader::new(output).lines().map_while(Result::ok) {
            if line.is_empty() {
                // Reading goes on when nobody listens, so that `etg cat` meets no broken pipe.
                let _ = sender.send(mem::take(&mut trace));
            } else {
                trace.push(line);
            }
        }
    });
    traces
}

fn fit_to_terminal(trace: &[String]) -> String {
    let columns = Term::stdout().size_checked().map_or(usize::MAX, |(_, columns)| columns.into());
    trace.iter().map(|line| format!("{}\n", truncate_str(line, columns, "…"))).collect()
}

fn closing_words(figures: &Figures, setup: &Setup) -> String {
    let mut text = format!(
        "{} A naive second program read all {} spans again.\n\
         It found the same {} error traces: each once, whole and in order.\n\n",
        style("Every answer is right.").green().bold(),
        HumanCount(figures.spans),
        HumanCount(figures.traces),
    );
    if let Some(wait) = figures.wait {
        let (p50_s, max_s) = (wait.p50_s, wait.max_s);
        text += &format!("  Wait  {p50_s:.2} s for the median trace, {max_s:.2} s at most\n");
    }
    let percent = 100.0 * figures.cpu_s / figures.seconds;
    text += &format!("  Cost  {percent:.0}% of one core, for the whole cluster\n");
    let (kept, all) = (DecimalBytes(figures.store.bytes), DecimalBytes(figures.stream_bytes));
    text += &format!("  Kept  {kept} of {all}\n\n");

    let here = env::current_dir().unwrap_or_default();
    let etg = match setup.program.strip_prefix(here) {
        Ok(near) => format!("./{}", near.display()),
        Err(_) => setup.program.display().to_string(),
    };
    text + &format!(
        "{}\n  {etg} generate streams\n  \
         {etg} up --streams streams --store store --run-dir run\n  \
         {etg} query --store store\n\
         {}\n  {etg} bench sale --seconds 10\n",
        style("Next, take the same steps by hand:").bold(),
        style("Or measure a sale of 2 million spans a second (6 GB of scratch space):").bold(),
    )
}
