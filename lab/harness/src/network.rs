//! Network namespaces, which give a cluster a loopback interface that nothing else uses. The bytes
//! between its nodes can then be counted.

use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::{Process, proc};

/// The flags of `unshare` and then of `nsenter`: for root, and for everybody else.
const WAYS: [(&[&str], &[&str]); 2] = [
    (&["--net"], &["--net"]),
    (&["--net", "--map-root-user"], &["--net", "--user", "--preserve-credentials"]),
];

/// Where a cluster's sockets live.
pub enum Network {
    /// A network namespace. An idle process holds it, so that its counters outlive the cluster.
    Own {
        /// The idle process.
        holder: Process,
        /// The flags with which `nsenter` joins it.
        enter_flags: &'static [&'static str],
    },
    /// The machine's, with the traffic of other programs on it.
    Shared,
}

impl Network {
    /// A namespace if that is permitted, and the machine's network otherwise.
    pub fn isolate() -> Self {
        WAYS.into_iter()
            .find_map(|(make, enter)| Self::Shared.own(make, enter))
            .unwrap_or(Self::Shared)
    }

    /// A second namespace, in which the same user is root. There is none beside the machine's.
    pub fn another(&self) -> Option<Self> {
        let Self::Own { enter_flags, .. } = self else { return None };
        self.own(&["--net"], enter_flags)
    }

    fn own(&self, make_flags: &[&str], enter_flags: &'static [&'static str]) -> Option<Self> {
        // `cat` ends with its input, and so with this process, however that ends.
        let script = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && echo && exec cat";
        let mut unshare = self.command(Path::new("unshare"));
        unshare.args(make_flags).args(["sh", "-c", script]);
        unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut holder = Process::spawn("unshare", &mut unshare).ok()?;
        holder.take_stdout().read_exact(&mut [0]).ok()?;

        let network = Self::Own { holder, enter_flags };
        let entered = network.command(Path::new("true")).stderr(Stdio::null()).status().ok()?;
        entered.success().then_some(network)
    }

    /// Whether it is a namespace of our own.
    pub fn is_own(&self) -> bool {
        matches!(self, Self::Own { .. })
    }

    /// A command that runs `program` in this network. The child's process ID is the program's.
    pub fn command(&self, program: &Path) -> Command {
        let Self::Own { holder, enter_flags } = self else { return Command::new(program) };
        let mut nsenter = Command::new("nsenter");
        nsenter.args(*enter_flags).arg(format!("--target={}", holder.pid())).arg(program);
        nsenter
    }

    /// A process that is in this network.
    pub fn pid(&self) -> u32 {
        match self {
            Self::Own { holder, .. } => holder.pid(),
            Self::Shared => std::process::id(),
        }
    }

    /// The bytes that have crossed the loopback interface, headers included.
    pub fn loopback_bytes(&self) -> Option<u64> {
        proc::number(&format!("{}/net/dev", self.pid()), "lo:")
    }
}
