//! A folder with writers, rotation tools and an operator, which does all that is commonly done to log files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use etg_span::Format;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

use super::cluster::Actors;
use super::records::{record, whole_records};

/// Files that are made this far apart have different times of birth.
const CLOCK_TICK: Duration = Duration::from_millis(5);

/// What may happen to the files, besides writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A file gets a rotated name. Its writer may go on in it for a while, or put the last newline into the next file.
    Rename,
    /// A file is copied in two steps, and then truncated.
    CopyTruncate,
    /// A file is copied to a rotated name, and stays as it is.
    Backup,
    /// A file gets a further name.
    Link,
    /// A further writer begins a file.
    NewFile,
    /// A compressed file is uncompressed in two steps.
    Uncompress,
    /// The operator frees the start of a file, as far as `etg positions` allows.
    Punch,
    /// The operator deletes a rotated file that `etg positions` does not list.
    Delete,
    /// The operator compresses such a file, or any rotated one while nothing that was read is needed.
    Compress,
    /// A file is truncated without a copy, while nothing that was read is needed.
    Truncate,
    /// That is also done under a writer that does not append.
    LeaveHole,
}

/// What shows that a record may have been destroyed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sign {
    /// A copy of the file of this writer.
    Copy(usize),
    /// The file with this inode has other bytes than it had.
    Truncated(u64),
    Other,
}

struct Writer {
    name: String,
    file: File,
    /// Otherwise it leaves a hole after a truncation.
    appends: bool,
    /// The rest of a record that is written in two steps.
    unwritten: Vec<u8>,
    copy: Option<Copy>,
}

/// A copy whose original is yet to be truncated.
struct Copy {
    file: File,
    is_complete: bool,
    /// Otherwise nothing tells it from any other new file.
    has_record: bool,
}

pub struct Site {
    pub random: fastrand::Rng,
    folder: PathBuf,
    format: Format,
    operations: Vec<Operation>,
    writers: Vec<Writer>,
    /// Handles of renamed files.
    stragglers: Vec<File>,
    /// A file that is half uncompressed, its rest, and the compressed file.
    unpacking: Option<(File, Vec<u8>, PathBuf)>,
    /// The records whose newline is in the next file.
    unterminated: BTreeSet<u32>,
    preamble: Vec<u8>,
    count: u32,
    /// Each record that an operation has destroyed, if the folder shows a sign of that.
    pub destroyed: Vec<(u32, Sign)>,
    /// Whether anything has happened that may have destroyed a record.
    pub may_have_lost: bool,
    /// How many truncations will show a second time, as a hole. That looks the same as if the file had been truncated again.
    pub holes: u32,
    pub is_paused: bool,
}

impl Site {
    pub fn new(seed: u64, folder: &Path, format: Format, operations: &[Operation]) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let has_preamble = format == Format::Lines && random.bool();
        let mut site = Self {
            random,
            folder: folder.into(),
            format,
            operations: operations.into(),
            writers: Vec::new(),
            stragglers: Vec::new(),
            unpacking: None,
            unterminated: BTreeSet::new(),
            preamble: b"\n".repeat(5_000 * usize::from(has_preamble)),
            count: 0,
            destroyed: Vec::new(),
            may_have_lost: false,
            holes: 0,
            is_paused: true,
        };
        ["a.log", "b.log"].into_iter().for_each(|name| site.add_writer(name.into()));
        if site.allows(Operation::Link) && site.random.bool() {
            symlink("a.log", folder.join("current.log")).unwrap();
        }
        site
    }

    pub fn allows(&self, operation: Operation) -> bool {
        self.operations.contains(&operation)
    }

    fn create(&self, name: &str, appends: bool) -> File {
        std::thread::sleep(CLOCK_TICK);
        let mut options = File::options();
        options.create_new(true).write(true).append(appends).open(self.folder.join(name)).unwrap()
    }

    fn add_writer(&mut self, name: String) {
        let appends = self.random.u8(..4) > 0;
        let file = self.create(&name, appends);
        self.writers.push(Writer { name, file, appends, unwritten: Vec::new(), copy: None });
    }

    fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.folder).unwrap();
        let names = entries.map(|it| it.unwrap().file_name().into_string().unwrap());
        BTreeSet::from_iter(names).into_iter().collect()
    }

    /// The rotated files that are not compressed, and that no tool is at work on.
    pub fn rotated_names(&self) -> Vec<String> {
        let copies = self.writers.iter().filter_map(|it| Some(&it.copy.as_ref()?.file));
        let busy = copies.chain(self.unpacking.as_ref().map(|it| &it.0));
        let busy = BTreeSet::from_iter(busy.map(|it| it.metadata().unwrap().ino()));
        let is_busy = |name: &str| busy.contains(&self.folder.join(name).metadata().unwrap().ino());
        let mut names = self.names();
        names.retain(|it| it.contains('-') && !it.ends_with(".gz") && !is_busy(it));
        names
    }

    fn records_in(&self, name: &str) -> BTreeSet<u32> {
        let bytes = fs::read(self.folder.join(name)).unwrap();
        let with_newline = whole_records(self.format, &[&bytes, &b"\n"[..]].concat());
        &whole_records(self.format, &bytes) | &(&with_newline & &self.unterminated)
    }

    /// The records that can be read in the folder.
    pub fn existing(&self) -> BTreeSet<u32> {
        let plain = self.names().into_iter().filter(|it| !it.ends_with(".gz"));
        plain.flat_map(|it| self.records_in(&it)).collect()
    }

    /// Makes it seem that `time` has passed since each file was written.
    pub fn age(&self, time: Duration) {
        for name in self.names() {
            let file = File::open(self.folder.join(name)).unwrap();
            file.set_modified(file.metadata().unwrap().modified().unwrap() - time).unwrap();
        }
    }

    fn next_record(&mut self) -> Vec<u8> {
        self.count += 1;
        record(self.format, self.count)
    }

    fn write(&mut self, number: usize) {
        let (record, count) = (self.next_record(), self.count);
        let writer = &mut self.writers[number];
        let mut bytes = std::mem::take(&mut writer.unwritten);
        if writer.file.metadata().unwrap().len() == 0 {
            bytes.extend(&self.preamble);
        }
        bytes.extend(&record);
        match &writer.copy {
            Some(copy) => self.destroyed.extend(
                (copy.is_complete && copy.has_record).then_some((count, Sign::Copy(number))),
            ),
            None if self.random.bool() => {
                let is_short = self.random.bool();
                let unwritten = self.random.usize(1..if is_short { 3 } else { record.len() });
                writer.unwritten = bytes.split_off(bytes.len() - unwritten);
            }
            None => {}
        }
        println!("{} gets {count}, but for {} bytes", writer.name, writer.unwritten.len());
        writer.file.write_all(&bytes).unwrap();
    }

    fn finish_record(&mut self, number: usize) {
        let writer = &mut self.writers[number];
        writer.file.write_all(&std::mem::take(&mut writer.unwritten)).unwrap();
    }

    /// A name that is new, and one of the kinds that rotation tools make of the name of a writer.
    fn rotated_name(&mut self, number: usize) -> String {
        self.count += 1;
        let (name, stamp) = (&self.writers[number].name, 1_000_000 + self.count);
        match self.random.bool() {
            true => format!("{name}-{stamp}"),
            false => name.replace(".log", &format!("-{stamp}.log")),
        }
    }

    fn rename(&mut self, number: usize) {
        let (name, rotated) = (self.writers[number].name.clone(), self.rotated_name(number));
        let is_within_line =
            self.format != Format::OtlpProto && self.writers[number].unwritten == b"\n";
        if is_within_line {
            let bytes = [&fs::read(self.folder.join(&name)).unwrap(), &b"\n"[..]].concat();
            self.unterminated.extend(whole_records(self.format, &bytes).last());
        } else {
            self.finish_record(number);
        }
        println!("{name} becomes {rotated}");
        // That a copy was younger than this file may have been the only sign of a truncation.
        self.destroyed.retain(|it| it.1 != Sign::Copy(number));
        fs::rename(self.folder.join(&name), self.folder.join(rotated)).unwrap();
        let next = self.create(&name, self.writers[number].appends);
        let old = std::mem::replace(&mut self.writers[number].file, next);
        self.finish_record(number);
        self.stragglers.extend((!is_within_line && self.random.u8(..3) == 0).then_some(old));
    }

    /// Copies the file of a writer to a rotated name, or just the start of it.
    fn copy(&mut self, number: usize, is_complete: bool) -> Copy {
        let (name, rotated) = (self.writers[number].name.clone(), self.rotated_name(number));
        let bytes = fs::read(self.folder.join(&name)).unwrap();
        let length = if is_complete { bytes.len() } else { self.random.usize(..=bytes.len()) };
        println!("{length} of {} bytes of {name} are copied to {rotated}", bytes.len());
        let mut file = self.create(&rotated, true);
        file.write_all(&bytes[..length]).unwrap();
        Copy { file, is_complete, has_record: !whole_records(self.format, &bytes).is_empty() }
    }

    /// Takes the next step after a copying has begun.
    fn go_on_copying(&mut self, number: usize) {
        let writer = &mut self.writers[number];
        let Some(mut copy) = writer.copy.take() else { return };
        if copy.is_complete {
            println!("{} is truncated after its copying", writer.name);
            self.may_have_lost = true;
            self.holes += u32::from(!writer.appends);
            return writer.file.set_len(0).unwrap();
        }
        println!("the rest of {} is copied", writer.name);
        let bytes = fs::read(self.folder.join(&writer.name)).unwrap();
        copy.file.write_all(&bytes[copy.file.metadata().unwrap().len() as usize..]).unwrap();
        writer.copy = Some(Copy { is_complete: true, ..copy });
    }

    fn link(&mut self, number: usize) {
        let (name, link) = (self.writers[number].name.clone(), self.rotated_name(number));
        println!("{name} is linked to {link}");
        fs::hard_link(self.folder.join(name), self.folder.join(link)).unwrap();
    }

    fn uncompress(&mut self) {
        // A file that was never read then looks like a copy of a live one that is truncated.
        self.may_have_lost = true;
        if let Some((mut file, rest, packed)) = self.unpacking.take() {
            println!("the rest of {packed:?} is uncompressed");
            file.write_all(&rest).unwrap();
            return fs::remove_file(packed).unwrap();
        }
        let packed = Vec::from_iter(self.names().into_iter().filter(|it| it.ends_with(".gz")));
        let Some(name) = self.random.choice(packed) else { return };
        let (path, mut bytes) = (self.folder.join(&name), Vec::new());
        GzDecoder::new(File::open(&path).unwrap()).read_to_end(&mut bytes).unwrap();
        let sign = Sign::Truncated(path.metadata().unwrap().ino());
        self.destroyed.retain(|it| it.1 != sign);
        let rest = bytes.split_off(self.random.usize(..=bytes.len()));
        println!("{} bytes of {name} are uncompressed", bytes.len());
        let mut file = self.create(name.strip_suffix(".gz").unwrap(), true);
        file.write_all(&bytes).unwrap();
        self.unpacking = Some((file, rest, path));
    }

    pub fn delete(&mut self, name: &str) {
        println!("{name} is deleted");
        let metadata = self.folder.join(name).metadata().unwrap();
        let inode = metadata.ino();
        // Without that file, the folder is as if it had been deleted with no record unread.
        self.destroyed.retain(|it| it.1 != Sign::Truncated(inode) || metadata.nlink() > 1);
        self.stragglers.retain(|it| it.metadata().unwrap().ino() != inode);
        fs::remove_file(self.folder.join(name)).unwrap();
    }

    pub fn compress(&mut self, name: &str) {
        println!("{name} is compressed");
        let mut packed =
            GzEncoder::new(self.create(&format!("{name}.gz"), true), Compression::fast());
        packed.write_all(&fs::read(self.folder.join(name)).unwrap()).unwrap();
        let packed = packed.finish().unwrap().metadata().unwrap().ino();
        // The compressed file shows a truncation as well as its source did.
        let source = Sign::Truncated(self.folder.join(name).metadata().unwrap().ino());
        let signs = self.destroyed.iter_mut().filter(|it| it.1 == source);
        signs.for_each(|it| it.1 = Sign::Truncated(packed));
        self.delete(name);
    }

    /// Whether a file is being copied or uncompressed.
    pub fn is_busy(&self) -> bool {
        self.unpacking.is_some() || self.writers.iter().any(|it| it.copy.is_some())
    }

    /// Zeros read as a hole does.
    pub fn punch(&self, name: &str, bytes: u64) {
        println!("{bytes} bytes of {name} are freed");
        let file = File::options().write(true).open(self.folder.join(name)).unwrap();
        file.write_all_at(&vec![0; bytes as usize], 0).unwrap();
    }

    /// Compresses or truncates a file without asking. Nothing that was read may be needed, and `read` has all that was.
    pub fn destroy(&mut self, read: &BTreeSet<u32>) {
        self.finish_steps();
        // Their newlines may be destroyed.
        self.unterminated.clear();
        let (before, number) = (self.existing(), self.random.usize(..self.writers.len()));
        let mut sign = Some(Sign::Other);
        if self.allows(Operation::Compress) && self.random.bool() {
            let rotated = self.rotated_names();
            let Some(name) = self.random.choice(rotated) else { return };
            self.compress(&name);
        } else if self.allows(Operation::Truncate)
            && (self.writers[number].appends || self.allows(Operation::LeaveHole))
        {
            let name = self.writers[number].name.clone();
            println!("{name} is truncated without a copy");
            let inode = self.writers[number].file.metadata().unwrap().ino();
            sign = (!self.records_in(&name).is_disjoint(read)).then_some(Sign::Truncated(inode));
            self.holes += u32::from(!self.writers[number].appends);
            self.writers[number].unwritten.clear();
            self.writers[number].file.set_len(0).unwrap();
        }
        self.may_have_lost = true;
        let destroyed = (&before - &self.existing()).into_iter();
        self.destroyed.extend(destroyed.filter_map(|it| Some((it, sign?))));
    }
}

impl Actors for Site {
    fn random(&mut self) -> &mut fastrand::Rng {
        &mut self.random
    }

    fn act(&mut self) {
        for _ in 0..self.random.usize(..4) * usize::from(!self.is_paused) {
            let number = self.random.usize(..self.writers.len());
            let operation = *self.random.choice(&self.operations).unwrap();
            let is_complete = self.random.bool();
            match operation {
                _ if self.random.bool() => self.write(number),
                _ if self.writers[number].copy.is_some() => self.go_on_copying(number),
                Operation::Rename => self.rename(number),
                Operation::CopyTruncate => {
                    self.finish_record(number);
                    self.writers[number].copy = Some(self.copy(number, is_complete));
                }
                Operation::Backup => drop(self.copy(number, true)),
                Operation::Link => self.link(number),
                Operation::NewFile if self.writers.len() < 5 => {
                    self.add_writer(format!("new{}x.log", self.writers.len()))
                }
                Operation::Uncompress => self.uncompress(),
                _ => {
                    let Some(place) = self.random.choice(0..self.stragglers.len()) else {
                        continue;
                    };
                    let record = self.next_record();
                    println!("a renamed file gets {}", self.count);
                    self.stragglers[place].write_all(&record).unwrap();
                }
            }
        }
    }

    fn finish_steps(&mut self) {
        for number in (0..self.writers.len()).flat_map(|it| [it, it]) {
            self.go_on_copying(number);
        }
        if self.unpacking.is_some() {
            self.uncompress();
        }
    }
}
