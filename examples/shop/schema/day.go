package schema

import (
	_ "embed"
	"fmt"

	"cleave/internal/pg/literal"
)

// Names in a sale day's schema.
const (
	Clerk = "clerk" // the role that sells, with the password of the role that loaded the shop
	Feed  = "sales" // the publication of new purchases
)

// Bins is how many bins there are. Bins 2n and 2n+1 are sold together.
const Bins = 4000

//go:embed day.sql
var daySQL string

//go:embed spanning.sql
var spanningSQL string

// DayTables lists the tables that a sale day adds to the first three groups.
var DayTables = [][]string{
	{"purchases", "purchase_lines", "requests", "claims"},
	{"plain_bins", "plain_holds", "logged_bins", "logged_holds", "guarded_bins", "guarded_holds", "movements"},
	{"bills", "purchase_events"},
}

// Habits are what a table of bins can have: nothing special, a trigger that keeps a ledger, or row security.
var Habits = []string{"plain", "logged", "guarded"}

// Habit begins the names of a bin's table and of the table of its holds.
func Habit(bin int64) string { return Habits[bin/2%5%3] }

// OnHand is how many units a bin starts with. Some sell out.
func OnHand(bin int64) int64 {
	if bin%6 == 0 {
		return 100
	}
	return 1_000_000
}

func daySteps(password string) []string {
	var rows []byte
	for bin := range int64(Bins) {
		rows = fmt.Appendf(rows, ",('%s', %d, %d)", Habit(bin), bin, OnHand(bin))
	}
	steps := []string{"CREATE ROLE " + Clerk + " LOGIN PASSWORD " + literal.Text(password), daySQL, spanningSQL}
	for _, habit := range Habits {
		steps = append(steps, fmt.Sprintf("INSERT INTO %s_bins SELECT id, units FROM (VALUES %s) v (habit, id, units) WHERE habit = '%[1]s'", habit, rows[1:]))
	}
	return steps
}
