# Finding nodes, and changing them while running

**Problem.** On many machines, assemblers must learn where the collectors are, agree on who reads which block, and
cope with nodes being added, removed and restarted. Disagreement costs no answer, but it makes two collectors read each
block, and a change of owner makes the new one read a whole horizon: 500 MB at the sale's rate.

## Options

1. **Gossip** (SWIM, chitchat). Nodes join by themselves. But every node chats all the time, against a budget of 5% of a
   core for an idle cluster, and its verdict on who is alive would be a second opinion beside the one that calls give.
2. **Nodes register in the store.** A thousand writers, leases to expire, and a listing that costs money.
3. **All addresses of one DNS name.** What a headless service gives. The list has no stable order: a restarted pod has a
   new address, and every collector sorted between the old and the new one moves to another stream.
4. **Rendezvous hashing over those addresses** moves little. But it shares out 16 streams among 64 collectors unevenly,
   or spreads each stream over all of them, and then each window calls every collector for every stream.
5. **An ordered list of names, read again from the file.** A StatefulSet gives such names. A node that is down stays on
   the list, where it costs one failed call and a probe now and then. Growth at the end moves no collector to another
   stream. **Chosen**, with option 3 as a convenience, where an address lingers for a minute.

These were weighed on paper. When the list changes, the planner is simply dropped and started again, as after a crash.

## One file without a second parser

A typed configuration struct beside the flags would have every setting twice, and they would drift. So the file's keys
*are* the flags: it is turned into arguments, and clap parses those. Each new flag is a key at once, with the same
checks and help. The price is that a wrong value is reported by its flag's name, without a line number.

## One name for all certificates

Checking each node's own host name would mean new certificates whenever a node is added, and would buy nothing, as any
node may stand in for any other. All go by `etg-node`, and the authority is what defines the cluster.

## Leaving

A killed collector's stand-in must read its blocks again. One that gets SIGTERM therefore stops *reading* and goes on
*answering* from its cache, until 1.5 s pass without a question. A planner that leaves tells the others, so that the next
need not wait for its own check. **Missed at first:** `etg up` took any exit with 0 for the end of the work, which was
true until nodes learnt to leave. It now asks the store.
