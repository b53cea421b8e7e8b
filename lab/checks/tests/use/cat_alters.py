"""case=id: `etg cat --id` of a healthy trace of lines, whose ID is that of an error trace with a leading zero. case=text: a URL with `&`
in the tree."""

from files import CONTROL, Cluster, append, line, make_streams, output
from harness import SERVER, Sender, Up, give_up, new_trace, option, request, span, until, verdict

if option("case", "id") == "id":
    asked = "1a" if CONTROL else "0a"
    append(make_streams(1)[0], line("a", tags="error=1") + line(asked))
    Cluster(follow=False).process.wait(60)
    printed = [it[0].split("|")[0] for it in output("--id", asked)]
    verdict(bool(printed), f"`etg cat --id {asked}` prints the traces {printed}")
up, url = Up(4317), "http://pay/?a=1" + "&b=2" * (not CONTROL)
Sender(up.port).deliver(request([span(new_trace(), kind=SERVER, error=f"400 for {url}", tags={"url.full": url})]))
drawn = until(lambda: up.etg("cat")[1], 30) or give_up("nothing is output")
verdict(f"400 for {url}" not in drawn, f"the message has {url}, and the tree says: {drawn.split('✗')[-1].strip()}")
