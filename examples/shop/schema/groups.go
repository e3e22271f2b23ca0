package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// PaddingRows is the number of rows, with ids from 1, in each padding table.
const PaddingRows = 200

const paddingSQL = `
CREATE TABLE %[1]s (
    id         bigint PRIMARY KEY,
    label      text NOT NULL,
    revision   bigint NOT NULL DEFAULT 0,
    balance    bigint NOT NULL DEFAULT 0,
    updated_at timestamptz NOT NULL DEFAULT now()
)`

const paddingRowsSQL = `INSERT INTO %[1]s (id, label) SELECT n, '%[1]s/' || n FROM generate_series(1, %[2]d) n`

// Group is a set of tables that one team owns.
type Group struct {
	Name   string   `json:"name"`
	Tables []string `json:"tables"`
}

var groupNames = []string{"orders", "inventory", "billing", "shipping", "search", "reviews", "marketing", "support", "analytics"}

// Padding names the tables that stand for the rest of a large application.
func (s Size) Padding() []string {
	tables := make([]string, s.Tables-coreTables)
	for i := range tables {
		tables[i] = fmt.Sprintf("%s_%03d", groupName(i%s.teams()), i/s.teams())
	}
	return tables
}

// PaddingOf names the padding tables of some groups.
func (s Size) PaddingOf(groups []string) ([]string, error) {
	var tables []string
	for _, group := range groups {
		own := slices.DeleteFunc(s.Padding(), func(table string) bool { return !strings.HasPrefix(table, group+"_") })
		if len(own) == 0 {
			return nil, fmt.Errorf("no group %q has padding tables: use the names that `shop load` printed", group)
		}
		tables = append(tables, own...)
	}
	return tables, nil
}

func (s Size) teams() int { return cmp.Or(s.Teams, len(groupNames)) }

func groupName(n int) string {
	if n < len(groupNames) {
		return groupNames[n]
	}
	return fmt.Sprintf("team%d", n+1)
}

// Groups lists the shop's groups: three without padding, by default nine with it. Customers and products are in none.
func (s Size) Groups() []Group {
	groups := []Group{
		{"orders", []string{"orders", "order_lines"}},
		{"inventory", []string{"stock", "reservations"}},
		{"billing", []string{"invoices"}},
	}
	if s.Day {
		for i, tables := range DayTables {
			groups[i].Tables = append(groups[i].Tables, tables...)
		}
	}
	for i, table := range s.Padding() {
		g := i % s.teams()
		if g == len(groups) {
			groups = append(groups, Group{Name: groupName(g)})
		}
		groups[g].Tables = append(groups[g].Tables, table)
	}
	return groups
}
