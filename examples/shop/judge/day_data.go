package judge

import (
	"slices"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// Day is the content of a sale day's tables.
type Day struct {
	Purchases map[int64]Purchase       // by id
	Parts     map[string]map[Item]Part // by table, with all holds under "holds"
	Triggers  map[Trigger]int          // how many rows there are
	Bins      map[int64]Bin
	Ledger    map[int64][]Movement // by bin, in the order of their ids
	Columns   map[string]bool
}

// Purchase is a row of purchases, and its number of events.
type Purchase struct {
	Ref, AmendedBy, Events int64
	Tenant                 string
}

// Item is one bin in one purchase.
type Item struct{ Purchase, Bin int64 }

// Trigger is a row whose trigger has sold an item.
type Trigger struct {
	Table string
	Item
}

// Part is an item's line, hold or bill.
type Part struct{ ID, Units int64 }

// Bin is a row of a table of bins.
type Bin struct {
	OnHand, Held int64
	Deliveries   []int64
}

// Movement is a row of the ledger.
type Movement struct {
	Was    int64
	Tenant string
}

func readDay(scan func(sql string, keep func(), columns ...any)) Day {
	d := Day{
		Purchases: map[int64]Purchase{}, Parts: map[string]map[Item]Part{"purchase_lines": {}, "holds": {}, "bills": {}},
		Triggers: map[Trigger]int{}, Bins: map[int64]Bin{}, Ledger: map[int64][]Movement{}, Columns: map[string]bool{},
	}
	var (
		id     int64
		column string
		p      Purchase
		item   Item
		part   Part
		b      Bin
		m      Movement
	)
	parts := func(name, table string) {
		scan("SELECT purchase_id, bin, min(id), sum(units) FROM "+table+" GROUP BY 1, 2", func() { d.Parts[name][item] = part }, &item.Purchase, &item.Bin, &part.ID, &part.Units)
	}
	scan("SELECT id, ref, amended_by, tenant FROM purchases", func() { d.Purchases[id] = p }, &id, &p.Ref, &p.AmendedBy, &p.Tenant)
	scan("SELECT purchase_id FROM purchase_events", func() {
		announced := d.Purchases[id]
		announced.Events++
		d.Purchases[id] = announced
	}, &id)
	parts("purchase_lines", "purchase_lines")
	parts("bills", "bills")
	for _, table := range []string{history.ByAfterTrigger, history.ByBeforeTrigger} {
		scan("SELECT purchase_id, bin FROM "+table, func() { d.Triggers[Trigger{table, item}]++ }, &item.Purchase, &item.Bin)
	}
	for _, habit := range schema.Habits {
		parts("holds", habit+"_holds")
		scan("SELECT id, on_hand, held, deliveries FROM "+habit+"_bins", func() { d.Bins[id] = b }, &id, &b.OnHand, &b.Held, &b.Deliveries)
	}
	scan("SELECT bin, was, tenant FROM movements ORDER BY id", func() { d.Ledger[id] = append(d.Ledger[id], m) }, &id, &m.Was, &m.Tenant)
	for _, table := range slices.Concat(schema.DayTables...) { // the catalog would show the first store's columns, and not the owner's
		scan("SELECT json_object_keys(to_json(r)) FROM (SELECT t.* FROM (SELECT) one LEFT JOIN "+table+" t ON false) r", func() { d.Columns[column] = true }, &column)
	}
	return d
}
