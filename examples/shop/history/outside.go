package history

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// ReadFaults reads a log of faults that were made from outside a run. A line is START END KIND NAME, where the times
// are Unix seconds by the generator's clock, and the name may have spaces.
func ReadFaults(path string) ([]Event, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var faults []Event
	for i, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		fault, ok := parseFault(words)
		if !ok {
			return nil, fmt.Errorf("%s:%d: write START END KIND NAME, with the times in Unix seconds and a kind of %s or %s", path, i+1, Loss, Damage)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

func parseFault(words []string) (e Event, ok bool) {
	if len(words) < 4 {
		return e, false
	}
	e = Event{Start: parseSeconds(words[0]), End: parseSeconds(words[1]), Kind: EventKind(words[2]), Name: strings.Join(words[3:], " ")}
	return e, 0 < e.Start && e.Start <= e.End && (e.Kind == Loss || e.Kind == Damage)
}

// parseSeconds returns 0 for what is no time.
func parseSeconds(word string) Time {
	d, _ := time.ParseDuration(word + "s")
	return Time(d)
}

// Stalls returns the waits that are at least so long. Of two that overlap it keeps the longer.
func Stalls(waits []Wait, least time.Duration) []Wait {
	var stalls []Wait
	for _, w := range waits {
		switch last := len(stalls) - 1; {
		case w.Length() < least:
		case last < 0 || w.Start > stalls[last].End:
			stalls = append(stalls, w)
		case w.Length() > stalls[last].Length():
			stalls[last] = w
		}
	}
	return stalls
}
