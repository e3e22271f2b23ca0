package traffic

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Load is one stream of arrivals, with connections of its own.
type Load struct {
	Name  string
	Rate  float64 // arrivals a second
	Style string  // how its checkouts are written; empty means Statements
	Conns int     // zero means a share of Config.Conns
}

// loads maps each load's name to what a client does for one arrival.
var loads = map[string]func(*client){
	"flash":       (*client).flash,
	"uniform":     func(c *client) { c.checkout(c.anyProduct, 1+c.rand.IntN(maxLines)) },
	"one-product": func(c *client) { c.checkout(func() int64 { return 1 }, 1) },
	"cancel":      (*client).cancel,
	"fulfil":      (*client).fulfil,
	"read-back":   (*client).readBack,
	"follow":      (*client).follow,
	"chase":       (*client).chase,
	"join-key":    (*client).joinKey,
	"join-newest": (*client).joinNewest,
	"delete-race": (*client).deleteRace,
	"break-key":   (*client).breakKey,
	"point-read":  (*client).pointRead,
	"revise":      (*client).revise,
	"transfer":    (*client).transfer,
	"audit":       (*client).audit,
	"job":         (*client).job,
	"slow":        (*client).slow,
	"migrate":     (*client).migrate,
	"direct":      (*client).direct,
}

var paddingLoads = []string{"point-read", "revise", "transfer", "audit", "job", "slow", "migrate"}

// CheckoutLoads are the loads that only place orders.
var CheckoutLoads = []string{"flash", "uniform", "one-product"}

// LoadNames lists the loads.
func LoadNames() []string { return slices.Sorted(maps.Keys(loads)) }

// Probes returns the loads that put every promise to the test, each at the given rate. They need checkouts beside them.
func Probes(rate float64) []Load {
	var probes []Load
	for _, name := range []string{"cancel", "fulfil", "read-back", "follow", "chase", "join-key", "join-newest", "delete-race", "break-key", "direct"} {
		probes = append(probes, Load{Name: name, Rate: rate})
	}
	return probes
}

// ParseLoad reads NAME=RATE[,style=STYLE][,conns=N].
func ParseLoad(spec string) (Load, error) {
	var l Load
	for i, field := range strings.Split(spec, ",") {
		key, value, _ := strings.Cut(field, "=")
		var err error
		switch {
		case i == 0:
			l.Name = key
			l.Rate, err = strconv.ParseFloat(value, 64)
		case key == "style":
			l.Style = value
		case key == "conns":
			l.Conns, err = strconv.Atoi(value)
		default:
			err = strconv.ErrSyntax
		}
		if err != nil {
			return l, fmt.Errorf("cannot read the load %q: write NAME=RATE[,style=STYLE][,conns=N]", spec)
		}
	}
	return l, l.Validate()
}

// Validate says what is wrong with the load.
func (l Load) Validate() error {
	switch {
	case loads[l.Name] == nil && dayLoads[l.Name] == nil:
		return fmt.Errorf("no load is called %q: choose from %s", l.Name, strings.Join(LoadNames(), ", "))
	case l.Style != "" && styles[l.Style] == nil:
		return fmt.Errorf("no style is called %q: choose from %s", l.Style, strings.Join(StyleNames(), ", "))
	case !(l.Rate > 0 && l.Rate <= maxRate) || l.Conns < 0:
		return fmt.Errorf("the load %s needs a rate above 0 and at most %d, and no negative conns", l.Name, maxRate)
	}
	return nil
}

// Label is the load's name in records.
func (l Load) Label() string {
	if l.Style == "" || l.Style == Statements {
		return l.Name
	}
	return l.Name + "/" + l.Style
}
