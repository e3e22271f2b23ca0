package judge

import (
	"math/bits"

	"cleave/examples/shop/history"
)

// An order only moves forward, by one transaction a step, along one of two paths:
//
//	absent -> placed -> cancelled
//	absent -> placed -> paid -> shipped
//
// What a table shows of an order fits some stages and not others. So parts are consistent if they share a stage, and a
// read is stale if all its stages are before one that was known when it began.
type stage int

const (
	absent stage = iota
	placed
	cancelled
	paid
	shipped
	stageCount
)

func (s stage) String() string {
	return [...]string{"absent", "placed", "cancelled", "paid", "shipped"}[s]
}

var stageOf = map[history.Kind]stage{history.Checkout: placed, history.Cancel: cancelled, history.Pay: paid, history.Ship: shipped}

// stages is a set.
type stages uint

const anyStage = stages(1<<stageCount - 1)

func setOf(members ...stage) stages {
	var set stages
	for _, s := range members {
		set |= 1 << s
	}
	return set
}

func (set stages) has(s stage) bool { return set&setOf(s) != 0 }

// from keeps the stages at or after s.
func (set stages) from(s stage) stages { return set &^ (setOf(s) - 1) }

func (set stages) first() stage { return stage(bits.TrailingZeros(uint(set))) }

// pathTo returns the stages that an order at s has been through.
func pathTo(s stage) stages {
	set := anyStage &^ anyStage.from(s+1)
	if s > cancelled {
		set &^= setOf(cancelled)
	}
	return set
}

var byStatus = map[[2]string]stages{
	{"orders", "placed"}:    setOf(placed, paid),
	{"orders", "cancelled"}: setOf(cancelled),
	{"orders", "shipped"}:   setOf(shipped),
	{"invoices", "open"}:    setOf(placed),
	{"invoices", "void"}:    setOf(cancelled),
	{"invoices", "paid"}:    setOf(paid, shipped),
}

// fits returns the stages at which a table shows this, for an order of so many lines.
func fits(s history.Sight, lines int) stages {
	switch {
	case s.Rows == 0 && s.Table == "reservations":
		return setOf(absent, cancelled)
	case s.Rows == 0:
		return setOf(absent)
	case s.Rows == lines && s.Table == "reservations":
		return setOf(placed, paid, shipped)
	case s.Rows == lines && s.Table == "order_lines":
		return anyStage.from(placed)
	case s.Rows == 1:
		return byStatus[[2]string{s.Table, s.Status}]
	}
	return 0
}
