// Package checkouts_test generates the many ways in which applications write a checkout. Under contention each must get
// the answers of one PostgreSQL, and one that does not depend on the hot row must never hold it while its client thinks.
//
// -sweep tries each feature by itself, and -with kind=blind,trigger=touch -exactly runs one checkout. -run Schemas instead
// mixes the schemas of testdata/quirks.txt, and has one client use each, batched and not. It also scatters them over three
// stores, and reads them through joins and standbys, beside writers and DDL. Add a quirk there before you let anything
// more be deferred.
package checkouts_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"cleave/internal/base/shortcut"
)

// trait is one way in which checkouts differ. Its first choice is the plainest.
type trait struct {
	name    string
	choices []string
}

// places are where a set of tables can be. A following set is still in the first store, and a flipped one is not finished.
var places = []string{"east", "west", "first", "following", "flipped"}

var traits = []trait{
	// The schema.
	{"stock-key", []string{"id", "composite", "text"}},
	{"counter", []string{"bigint", "numeric", "domain"}},
	{"stock-extra", []string{"none", "product-key", "generated", "partial-index", "no-check"}},
	{"trigger", []string{"none", "touch", "version", "ledger", "raise", "on-insert", "clock", "audit", "guarded", "skips"}},
	{"keys", []string{"immediate", "none", "cascade", "deferred"}},
	{"unique", []string{"text", "uuid", "partial", "expression"}},
	{"types", []string{"plain", "domain", "enum"}},
	{"ids", []string{"identity", "serial", "client", "uuid", "currval"}},
	{"defaults", []string{"now", "token", "setting", "user", "zone"}},
	// The statements.
	{"kind", []string{"blind", "for-update", "returning", "read-back", "peek", "mutex-near", "mutex-far", "mutex-by-key"}},
	{"update", []string{"guarded", "unguarded", "in-list", "quoted", "alias", "stamp", "twice", "basket", "case"}},
	{"inserts", []string{"single", "multi-row", "select", "on-conflict"}},
	{"returning", []string{"id", "defaults", "star"}},
	{"order", []string{"interleaved", "stock-first", "stock-middle", "stock-last", "reservation-first"}},
	{"reads", []string{"none", "catalogue-before", "catalogue-after", "own-purchase", "own-rows", "join", "revise", "clock", "absence"}},
	{"second-counter", []string{"none", "product"}},
	{"savepoints", []string{"none", "released", "retake", "undone-insert", "caught-error"}},
	{"settings", []string{"none", "lock-timeout", "tenant", "changed", "zone", "session"}},
	// The client.
	{"protocol", []string{"unnamed", "prepared", "binary", "literals", "pipeline", "script"}},
	{"role", []string{"superuser", "clerk", "many", "set-role", "policy"}},
	// The placement.
	{"catalogue-in", []string{"first", "east", "west", "following", "flipped"}},
	{"sales-in", places},
	{"inventory-in", []string{"west", "east", "first", "following", "flipped"}},
	{"billing-in", []string{"first", "east", "west", "following", "flipped"}},
	// What keeps the last insert from being deferred.
	{"invoicing", []string{"plain", "function", "policy", "outbox", "numbered", "checked"}},
	// What gives each new row its time.
	{"dating", []string{"default", "trigger"}},
}

// checkout is a schema, a transaction and a placement. Its tables' names begin with its own.
type checkout struct {
	name   string
	chosen map[string]string // by trait
	off    shortcut.Set      // in its clients' sessions
}

// seeding is one run of a seed.
type seeding struct {
	name string
	seed uint64
	off  shortcut.Set
}

func seedings() (all []seeding) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for i, off := range shortcut.Draw(seed) {
			all = append(all, seeding{fmt.Sprint("seed", seed, strings.Repeat("b", i)), seed, off})
		}
	}
	return all
}

// generate leaves about half of the traits at their plainest, and most checkouts blind.
func generate(s seeding, forced map[string]string) *checkout {
	random := rand.New(rand.NewPCG(s.seed, 0))
	chosen := map[string]string{}
	for _, t := range traits {
		chosen[t.name] = t.choices[random.IntN(len(t.choices))]
		if plain := random.Float64(); plain < 0.35 || t.name == "kind" && plain < 0.6 {
			chosen[t.name] = t.choices[0]
		}
	}
	maps.Copy(chosen, forced)
	c := newCheckout(s.name, chosen)
	if c.off = s.off; c.mustNotHold() { // which is what these are for
		c.off &^= shortcut.Deferral | shortcut.Branches | shortcut.LocalSettings
	}
	return c
}

// sweep returns the plainest checkout, and each that differs from it in one choice.
func sweep(forced map[string]string) []*checkout {
	all := []*checkout{newCheckout("only0", forced)}
	for _, t := range traits {
		for _, choice := range t.choices[1:] {
			if forced[t.name] == "" {
				chosen := map[string]string{t.name: choice}
				maps.Copy(chosen, forced)
				all = append(all, newCheckout(fmt.Sprint("only", len(all)), chosen))
			}
		}
	}
	return all
}

// parseChoices reads TRAIT=CHOICE,...
func parseChoices(list string) (map[string]string, error) {
	chosen := map[string]string{}
	for pair := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		name, choice, _ := strings.Cut(pair, "=")
		if !slices.ContainsFunc(traits, func(t trait) bool { return t.name == name && slices.Contains(t.choices, choice) }) {
			return nil, fmt.Errorf("%q is not among %v", pair, traits)
		}
		chosen[name] = choice
	}
	return chosen, nil
}

// newCheckout fills in the plainest choices, and changes those that would not work together on one PostgreSQL.
func newCheckout(name string, chosen map[string]string) *checkout {
	c := &checkout{name: name, chosen: map[string]string{}}
	for _, t := range traits {
		c.chosen[t.name] = t.choices[0]
	}
	maps.Copy(c.chosen, chosen)
	instead := func(name, choice string, unfit ...string) {
		if c.is(name, unfit...) {
			c.chosen[name] = choice
		}
	}
	if c.flight() { // the client can act on no answer
		instead("ids", "client", "identity", "serial", "uuid")
		instead("kind", "returning", "for-update")
		instead("kind", "mutex-far", "mutex-by-key")
		instead("update", "unguarded", "guarded", "alias", "basket")
		instead("savepoints", "released", "caught-error")
	}
	if !c.is("kind", "blind", "peek") { // it takes its rows one by one, and must not share a lock on them first
		instead("update", "unguarded", "basket", "case")
		instead("order", "stock-middle", "reservation-first", "stock-last")
		instead("savepoints", "released", "retake")
	}
	if !c.is("update", "guarded", "alias", "basket") {
		instead("stock-extra", "none", "no-check")
	}
	return c
}

func (c *checkout) is(trait string, choices ...string) bool {
	chosen, known := c.chosen[trait]
	if !known {
		panic("no trait is called " + trait)
	}
	return slices.Contains(choices, chosen)
}

// when returns text if the trait has the choice, and otherwise nothing.
func (c *checkout) when(trait, choice, text string) string {
	if c.is(trait, choice) {
		return text
	}
	return ""
}

// pick returns the text for the trait's choice, or else the usual one.
func (c *checkout) pick(trait, usual string, texts map[string]string) string {
	if text, ok := texts[c.chosen[trait]]; ok {
		return text
	}
	return usual
}

// flight says whether the whole transaction is sent before any answer is read.
func (c *checkout) flight() bool { return c.is("protocol", "pipeline", "script") }

// hasObstacle says whether a checkout locks the hot row before its commit even though it never reads it. Its answers must still be right.
func (c *checkout) hasObstacle() bool {
	// What really runs after the update locks the row first, unless it is an insert that reads nothing, in another store.
	return c.is("trigger", "raise", "guarded", "skips") || // an answer could depend on it
		c.is("trigger", "on-insert") && c.is("order", "stock-first") ||
		c.is("ids", "currval") || // an insert that asks for an earlier id
		c.is("inserts", "select") && !c.is("order", "stock-last") || // or that is no list of values
		c.is("role", "policy") || c.is("dating", "trigger") ||
		!c.is("invoicing", "plain") && !c.invoiceBranches() ||
		c.is("reads", "join") || // whose USING does not show that it is confined to its own rows
		c.is("reads", "catalogue-after") && c.is("second-counter", "product") || // which is then no steady table
		c.is("reads", "own-purchase", "own-rows", "revise") && c.writesFirst() || // its rows are then stored ones
		c.is("savepoints", "caught-error", "retake") ||
		c.is("keys", "deferred") && (c.is("savepoints", "undone-insert") || c.is("savepoints", "released") && c.is("order", "interleaved")) ||
		c.is("settings", "changed") // a time zone that its earlier statements must not see
}

// writesFirst says whether some of the checkout's inserts really run ahead of its update.
func (c *checkout) writesFirst() bool {
	return !c.is("order", "stock-first") && (c.is("trigger", "on-insert") || c.is("savepoints", "released") && c.is("keys", "deferred") || c.is("inserts", "select"))
}

// invoiceBranches says whether an invoice that really runs does so in a store that has none of the checkout's updates, nor they any write.
func (c *checkout) invoiceBranches() bool {
	store := func(set string) string {
		return c.pick(set, c.chosen[set], map[string]string{"following": "first", "flipped": "west"})
	}
	updates := func(set string) bool {
		return store(set) == store("inventory-in") || c.is("second-counter", "product") && store(set) == store("catalogue-in")
	}
	return !updates("billing-in") && !c.is("keys", "deferred") && !c.is("inserts", "select") && !c.is("savepoints", "undone-insert") &&
		(!c.writesFirst() || !updates("sales-in"))
}

// mustNotHold says whether the checkout has round trips, and neither reads the hot row nor uses it as a mutex, nor has an obstacle.
func (c *checkout) mustNotHold() bool {
	return c.is("kind", "blind") && !c.flight() && !c.hasObstacle()
}

// own puts the checkout's name in place of each @.
func (c *checkout) own(sql string) string { return strings.ReplaceAll(sql, "@", c.name+"_") }

// features lists the choices that are not the plainest.
func (c *checkout) features() []string {
	var features []string
	for _, t := range traits {
		if choice := c.chosen[t.name]; choice != t.choices[0] {
			features = append(features, t.name+"="+choice)
		}
	}
	return features
}

func (c *checkout) String() string {
	return fmt.Sprintf("%s (%s; shortcuts off: [%s])", c.name, strings.Join(c.features(), ","), c.off)
}
