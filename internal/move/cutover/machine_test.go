package cutover_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/move/cutover"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the transcripts' expected actions")

// TestTranscripts replays each story in testdata. A line that starts with "->" is an action that the flip asks for.
// The line after it gives how long that took and how it ended.
func TestTranscripts(t *testing.T) {
	names, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		t.Run(filepath.Base(name), func(t *testing.T) {
			want, err := os.ReadFile(name)
			require.NoError(t, err)
			got := replay(t, string(want))
			if *rewrite {
				require.NoError(t, os.WriteFile(name, []byte(got), 0o644))
				return
			}
			require.Equal(t, string(want), got)
		})
	}
}

func replay(t *testing.T, transcript string) string {
	var out strings.Builder
	var now time.Duration
	var waiting string
	f, action := cutover.Start(strings.HasPrefix(transcript, "# With --evict."))
	printAction := func() {
		fmt.Fprint(&out, "-> ", action.Step)
		if action.Pause > 0 {
			fmt.Fprint(&out, " after ", action.Pause)
		}
		if action.Limit > 0 {
			fmt.Fprint(&out, " within ", action.Limit)
		}
		if action.Step == cutover.Done {
			fmt.Fprintf(&out, ": stall %v, attempt %d", f.Longest, f.Attempts)
		} else if f.Waiting != waiting {
			fmt.Fprintf(&out, " (%s)", f.Waiting)
		}
		waiting = f.Waiting
		out.WriteString("\n")
	}
	for line := range strings.Lines(transcript) {
		switch {
		case strings.HasPrefix(line, "#"):
			out.WriteString(line)
		case !strings.HasPrefix(line, "->"):
			printAction()
			out.WriteString(line)
			ev := parseEvent(t, strings.TrimSpace(line))
			now += action.Pause + ev.At
			ev.At = now
			f, action = f.Next(ev)
		}
	}
	printAction()
	return out.String()
}

func parseEvent(t *testing.T, line string) (ev cutover.Event) {
	duration := func(text string) time.Duration {
		d, err := time.ParseDuration(text)
		require.NoError(t, err)
		return d
	}
	took, outcome, _ := strings.Cut(line, " ")
	kind, detail, _ := strings.Cut(outcome, " ")
	ev.At = duration(took)
	switch kind {
	case "ok", "reopened":
	case "shaken":
		ev.Shaken = detail
	case "error", "refusal":
		ev.Err, ev.Refusal = errors.New(detail), kind == "refusal"
	case "drained":
		ev.Drain = ev.At
	case "backlog":
		ev.Backlog, ev.Drain = true, duration(detail)
	case "blocker", "relayed":
		ev.Blocker, ev.Relayed = detail, kind == "relayed"
	case "moved":
		ev.Moved = true
	default:
		t.Fatalf("unknown outcome in %q", line)
	}
	return ev
}

func TestAFlipGivesUpIfItsTablesNeverStopChanging(t *testing.T) {
	var now time.Duration
	f, action := cutover.Start(false)
	for ; action.Step != cutover.Refused; now += action.Pause + 200*time.Millisecond {
		require.Less(t, now, 2*time.Minute)
		ev := cutover.Event{At: now}
		if action.Step == cutover.Measure {
			ev.Err = errors.New("a table has been changed")
		}
		f, action = f.Next(ev)
	}
	require.Contains(t, f.Waiting, "a table has been changed")
}

// Whatever fails and however slowly, a hand-over directly follows a fence and a drain, and its limit ends before the
// routers' deadline.
func TestRandomFaultsNeverSkipAStepOrStretchTheStall(t *testing.T) {
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var now, held time.Duration
		var succeeded []cutover.Step
		mayEvict := seed%2 == 0
		f, action := cutover.Start(mayEvict)
		for action.Step != cutover.Done {
			require.True(t, mayEvict || action.Step != cutover.Evict, "seed %d", seed)
			switch action.Step {
			case cutover.Hold:
				held, succeeded = now, nil
			case cutover.HandOver:
				require.Contains(t, [][]cutover.Step{
					{cutover.Hold, cutover.Await, cutover.Fence, cutover.Drain},
					{cutover.Hold, cutover.Await, cutover.Evict, cutover.Fence, cutover.Drain},
					{cutover.Hold, cutover.Evict, cutover.Fence, cutover.Drain}, // which waits for the routers too
				}, succeeded, "seed %d", seed)
				fallthrough
			case cutover.Await, cutover.Evict, cutover.Fence, cutover.Drain:
				require.Positive(t, action.Limit, "seed %d", seed)
				require.Less(t, now+action.Pause+action.Limit-held, cutover.Deadline, "seed %d", seed)
			default:
			}
			now += action.Pause + time.Duration(random.ExpFloat64()*float64(100*time.Millisecond))
			ev := cutover.Event{At: now, Moved: random.IntN(4) == 0}
			if random.IntN(5) == 0 {
				ev.Err = errors.New("fault")
			} else {
				succeeded = append(succeeded, action.Step)
			}
			f, action = f.Next(ev)
		}
	}
}
