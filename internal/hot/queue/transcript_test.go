package queue_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"cleave/internal/hot/queue"
)

// TestTranscripts plays the stories in testdata. Each command is followed by all that the queue then does.
//
//	ticket|hold|commit|claim|free|approach NAME [rows=(..)] [leaves=N] [ids more late reader last sole ticketed further patient slow]
//	roam NAME      all rows are of one table
//	locked NAME    a slow holder has its rows in the store, as any other does at its grant
//	end NAME
//	run N          batch N asks for its turn, and when it has that, commits if the store lets it
//	turn N         it only asks
//	decide N       it commits, some time after it has had its turn
//	fail N [halve] it fails before its turn
//	store ROW [version=N] [held]   what someone else has made of a row
//	overtaken      a foreigner reports that it has locked rows
//	wait DURATION
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{Queue: queue.New(), now: time.Unix(1e9, 0), store: map[string]queue.Sighting{}, rows: map[queue.ID][]string{}, running: map[*queue.Batch]bool{}, slow: map[queue.ID]bool{}}
		datadriven.RunTest(t, path, s.play)
	})
}

type story struct {
	*queue.Queue
	now     time.Time
	store   map[string]queue.Sighting
	names   []string // by ID
	rows    map[queue.ID][]string
	batches []*queue.Batch
	running map[*queue.Batch]bool
	slow    map[queue.ID]bool
	out     strings.Builder
}

var (
	wants    = map[string]queue.Want{"free": queue.Free, "ticket": queue.Ticket, "hold": queue.Hold, "claim": queue.Claim, "commit": queue.Commit, "approach": queue.Approach, "roam": queue.Roam}
	verdicts = []string{"granted", "recheck", "denied", "passed", "impatient", "withdrawn"}
)

func (s *story) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *story) id(name string) queue.ID {
	if !slices.Contains(s.names, name) {
		s.names = append(s.names, name)
	}
	return queue.ID(slices.Index(s.names, name))
}

func (s *story) play(t *testing.T, d *datadriven.TestData) string {
	s.out.Reset()
	s.now = s.now.Add(2 * time.Millisecond)
	subject, number := "", 0
	if len(d.CmdArgs) > 0 {
		subject = d.CmdArgs[0].Key
		_, _ = fmt.Sscan(subject, &number)
	}
	switch d.Cmd {
	case "locked":
		s.Locked(s.id(subject))
	case "end":
		s.End(s.now, s.id(subject))
	case "run", "turn":
		s.running[s.batches[number-1]] = d.Cmd == "run"
		s.Ready(s.now, s.batches[number-1])
	case "decide":
		s.decide(queue.Turn{Batch: s.batches[number-1]})
	case "fail":
		s.Done(s.now, s.batches[number-1], queue.Outcome{Halve: d.HasArg("halve")})
	case "store":
		row := s.store[subject]
		if row.Held = d.HasArg("held"); d.HasArg("version") {
			row.Version, row.Settled = version(t, d, "version"), s.now
		}
		s.store[subject] = row
	case "overtaken":
		for _, b := range s.Overtaken(s.now, func(string) bool { return true }) {
			s.say("the foreigner waits for batch %d", s.number(b))
		}
	case "wait":
		pause, err := time.ParseDuration(subject)
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		s.now = s.now.Add(pause)
	default:
		s.ask(t, d, s.id(subject))
	}
	for actions, _ := s.Advance(s.now); len(actions) > 0; actions, _ = s.Advance(s.now) {
		for _, action := range actions {
			s.perform(action)
		}
	}
	return s.out.String()
}

func version(t *testing.T, d *datadriven.TestData, key string) uint32 {
	var n uint64
	d.ScanArgs(t, key, &n)
	return uint32(n)
}

func (s *story) ask(t *testing.T, d *datadriven.TestData, id queue.ID) {
	list := func(key string) []string {
		if i := slices.IndexFunc(d.CmdArgs, func(arg datadriven.CmdArg) bool { return arg.Key == key }); i >= 0 {
			return d.CmdArgs[i].Vals
		}
		return nil
	}
	r := queue.Request{
		Want: wants[d.Cmd], Rows: list("rows"), IDs: d.HasArg("ids"), Pioneer: d.HasArg("pioneer"),
		Late: d.HasArg("late"), Reader: d.HasArg("reader"), Last: d.HasArg("last"), Sole: d.HasArg("sole"), Further: d.HasArg("further"), Ticketed: d.HasArg("ticketed"), Patient: d.HasArg("patient"),
	}
	if r.Want == queue.Roam {
		r.Rows = []string{""}
	}
	if r.Want == 0 {
		d.Fatalf(t, "unknown command")
	}
	if d.HasArg("leaves") {
		r.Leaves = []uint32{version(t, d, "leaves")}
	}
	s.rows[id], s.slow[id] = r.Rows, d.HasArg("slow")
	s.Ask(s.now, id, r)
}

func (s *story) number(b *queue.Batch) int { return slices.Index(s.batches, b) + 1 }

func (s *story) perform(action queue.Action) {
	switch a := action.(type) {
	case queue.Answer:
		if !s.slow[a.ID] {
			s.Locked(a.ID)
		}
		if a.Versions == nil {
			s.say("%s: %s", s.names[a.ID], verdicts[a.Verdict])
		} else {
			s.say("%s: %s, at versions %v", s.names[a.ID], verdicts[a.Verdict], a.Versions)
		}
	case queue.Inspection:
		for _, name := range a.Rows {
			if s.store[name].Held {
				s.say("an inspector finds %s held", name)
			}
			s.Seen(s.now, name, s.store[name])
		}
	case queue.Start:
		s.batches = append(s.batches, a.Batch)
		var names []string
		for _, id := range a.Members {
			names = append(names, s.names[id])
		}
		s.say("batch %d starts%s: %s", len(s.batches), map[bool]string{true: ", careful"}[a.Careful], strings.Join(names, " "))
	case queue.Turn:
		switch {
		case !a.Go:
			s.say("batch %d is refused its turn", s.number(a.Batch))
			s.Done(s.now, a.Batch, queue.Outcome{})
		case s.running[a.Batch]:
			s.decide(a)
		default:
			s.say("batch %d has its turn", s.number(a.Batch))
		}
	}
}

// decide gives the rows of batch N the version 100+N.
func (s *story) decide(turn queue.Turn) {
	n, o := s.number(turn.Batch), queue.Outcome{Decided: true, Found: map[string]uint32{}, Left: map[string]uint32{}}
	for _, id := range turn.Members {
		for _, name := range s.rows[id] {
			o.Found[name] = s.store[name].Version
		}
	}
	for _, name := range slices.Sorted(maps.Keys(o.Found)) {
		if expected, fixed := turn.Versions[name]; fixed && expected != o.Found[name] {
			s.say("batch %d finds %s changed", n, name)
			o.Decided = false
		}
	}
	if o.Decided {
		s.say("batch %d commits", n)
		for name := range o.Found {
			o.Left[name], s.store[name] = uint32(100+n), queue.Sighting{Version: uint32(100 + n), Settled: s.now}
		}
	}
	s.Done(s.now, turn.Batch, o)
}
