package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// A way is left out if a statement takes it less often than this, and it has cost the rows less than this in all.
const (
	rareShare = 0.02
	rareCost  = time.Second
)

const longestCause = 80 // characters

// Standing is one way in which a hot statement is served, what that allows, and what would lift it.
type Standing struct {
	Hot
	Step        int       `json:"step"`
	Statement   string    `json:"statement"`
	Application string    `json:"application"`
	Writes      []string  `json:"writes"` // the tables that its transactions write
	Count       int64     `json:"count"`
	LastSeen    time.Time `json:"last_seen"`
	HeldMS      float64   `json:"held_ms"`           // of late; in a batch, its share; 0 if not known
	Allows      float64   `json:"allows_per_second"` // on one row; batches allow more as they grow
	Why         string    `json:"why"`
	Change      string    `json:"change,omitempty"`
}

// Standings returns those of the hot statements that were seen within a period, the costliest first.
func Standings(ctx context.Context, stores *store.Set, within time.Duration) ([]Standing, error) {
	seen, err := load(ctx, stores, `pattern ? 'hot'`, within)
	return standingsOf(seen), err
}

func standingsOf(seen []Seen) []Standing {
	all, uses := []Standing{}, map[[2]string]int64{}
	for _, p := range seen {
		uses[[...]string{p.Application, p.Shape}] += p.Count
		i := slices.IndexFunc(all, func(s Standing) bool {
			return s.Hot == *p.Hot && s.Statement == p.Shape && s.Application == p.Application
		})
		if i < 0 {
			i, all = len(all), append(all, Standing{Hot: *p.Hot, Statement: p.Shape, Application: p.Application})
		}
		all[i].add(p)
	}
	all = slices.DeleteFunc(all, func(s Standing) bool {
		return float64(s.Count) < rareShare*float64(uses[[...]string{s.Application, s.Statement}]) && s.cost() < rareCost
	})
	for i := range all {
		all[i].explain()
	}
	slices.SortStableFunc(all, func(a, b Standing) int {
		ways := []Way{Holder, Last, Late, Batched}
		return cmp.Or(cmp.Compare(slices.Index(ways, a.Way), slices.Index(ways, b.Way)), cmp.Compare(b.cost(), a.cost()))
	})
	return all
}

func (s *Standing) add(p Seen) {
	s.Count += p.Count
	s.HeldMS += (p.HeldMS - s.HeldMS) * float64(p.Count) / float64(s.Count)
	s.Writes = slices.Compact(slices.Sorted(slices.Values(append(s.Writes, p.Writes...))))
	if p.Last.After(s.LastSeen) {
		s.LastSeen = p.Last
	}
}

func (s *Standing) cost() time.Duration {
	return time.Duration(float64(s.Count) * s.HeldMS * float64(time.Millisecond))
}

func (s *Standing) explain() {
	if s.Step = steps[s.Way]; s.HeldMS > 0 {
		s.Allows = 1000 / s.HeldMS
	}
	s.Why, s.Change = cmp.Or(s.Reason, "nothing in its transaction waits for the row's value"), s.change()
	if s.Cause != "" {
		s.Why += ", at `" + analyze.Abridge(s.Cause, longestCause) + "`"
	}
}

// Limit says how long the statement has a row, and what rate follows.
func (s *Standing) Limit() string {
	switch {
	case s.HeldMS == 0:
		return "It has the row for its commit, after a wait that routers cannot time."
	case s.Way.shares():
		return fmt.Sprintf("Its share of a batch is %s ms, which allows %s a second on one row, and more as batches grow.", rough(s.HeldMS), rough(s.Allows))
	}
	return fmt.Sprintf("It has the row for %s ms, which allows at most %s a second on one row.", rough(s.HeldMS), rough(s.Allows))
}

// rough prints two significant digits.
func rough(n float64) string {
	digits := 1 - int(math.Floor(math.Log10(n)))
	return strconv.FormatFloat(math.Round(n*math.Pow10(digits))/math.Pow10(digits), 'f', max(digits, 0), 64)
}
