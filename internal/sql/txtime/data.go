package txtime

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A word such as 'now' can also lie in data that a store takes apart: in the input of COPY, in JSON or in an array of texts.

var nestedWord = regexp.MustCompile(`(?i)["{,]\s*(now|today|tomorrow|yesterday)[\s\d:]*["},]`)

// HasNestedWord says whether JSON, an array, or a statement with either, has an item that is such a word.
func HasNestedWord(value []byte) bool { return nestedWord.Match(value) }

// CopyScanner looks for the words in the time columns of COPY's input, which may come in any pieces.
// A nil one finds none.
type CopyScanner struct {
	times                    []bool // by field
	delimiter, quote, escape byte

	field           int
	value           []byte
	header          bool // is still to end
	quoted, escaped bool
	found           bool
}

// ScanCopy returns a scanner for a statement that fills the table, or nil if none of its fields is a time in text.
func ScanCopy(n *pg.CopyStmt, table *catalog.Relation, isTime func(*catalog.Column) bool) *CopyScanner {
	options := map[string]string{}
	for _, item := range n.GetOptions() {
		option := item.GetDefElem()
		options[option.GetDefname()] = option.GetArg().GetString_().GetSval()
		if arg := option.GetArg(); arg.GetBoolean() != nil && !arg.GetBoolean().GetBoolval() || arg.GetInteger() != nil && arg.GetInteger().GetIval() == 0 {
			options[option.GetDefname()] = "false"
		}
	}
	header, hasHeader := options["header"]
	c := &CopyScanner{delimiter: (options["delimiter"] + "\t")[0], escape: '\\', header: hasHeader && header != "false" && header != "off"}
	if strings.EqualFold(options["format"], "csv") {
		c.delimiter, c.quote = (options["delimiter"] + ",")[0], (options["quote"] + `"`)[0]
		c.escape = (options["escape"] + string(c.quote))[0]
	}
	for _, name := range n.GetAttlist() {
		column := table.Column(name.GetString_().GetSval())
		c.times = append(c.times, column != nil && isTime(column))
	}
	for _, column := range table.Columns {
		if n.GetAttlist() == nil && !column.Generated {
			c.times = append(c.times, isTime(column))
		}
	}
	if strings.EqualFold(options["format"], "binary") || !slices.Contains(c.times, true) {
		return nil
	}
	return c
}

// Scan takes the next piece.
func (c *CopyScanner) Scan(data []byte) {
	if c == nil {
		return
	}
	for _, b := range data {
		switch {
		case c.escaped:
			c.escaped = false
		case b == c.quote && c.quote != 0: // a doubled one leaves it quoted
			c.quoted = !c.quoted
		case b == c.escape && (c.quoted || c.quote == 0):
			c.escaped = true
		case !c.quoted && (b == c.delimiter || b == '\n' || b == '\r'):
			c.found, c.value = c.Found(), c.value[:0]
			if c.field++; b != c.delimiter {
				c.field, c.header = 0, false
			}
		case c.field < len(c.times) && c.times[c.field] && !c.header && len(c.value) < 128:
			c.value = append(c.value, b)
		}
	}
}

// Found says whether the input so far has one.
func (c *CopyScanner) Found() bool { return c != nil && (c.found || analyze.HasTimeWord(c.value)) }
