package traffic

import (
	"errors"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
	"cleave/internal/pg/sqlstate"
)

// These ways of buying leave the bin, the hold and the bill to stored code, which uses several groups.

const alone = "alone" // the whole purchase is one call, outside any transaction

// storedWays have the statement for each line, given its bin and its purchase. All but the first return the buyer's turn.
var storedWays = map[string]string{
	history.ByAfterTrigger:  "INSERT INTO requests (bin, purchase_id, habit) VALUES ($1, $2, '{habit}')",
	history.ByBeforeTrigger: "INSERT INTO claims (bin, purchase_id, habit) VALUES ($1, $2, '{habit}') RETURNING turn",
	"function":              "SELECT {bins}_turn($2, $1)",
}

func (c *client) takeByStoredCode(s *session, bin int64) (err error) {
	if sql := storedWays[s.op.Table]; s.op.Table == history.ByAfterTrigger {
		err = s.change(1, at(bin, sql), bin, s.op.Order)
	} else {
		_, err = c.count(s, bin, sql, inBin, s.op.Order)
	}
	return c.noteSoldOut(s, bin, err)
}

// buyAlone draws the id beforehand, so that the purchase can be found if the answer is lost.
func (c *client) buyAlone(s *session) error {
	if err := s.row("SELECT nextval('purchases_id_seq')").Scan(&s.op.Order); err != nil {
		return err
	}
	bin := s.op.Lines[0].Product
	s.beginCommit()
	_, err := c.count(s, bin, "SELECT {bins}_buy($1, $2, $3, $4)", inBin, s.op.Order, s.op.Ref, s.op.Customer)
	return c.noteSoldOut(s, bin, err)
}

// noteSoldOut records the error by which stored code says that a bin has sold out, and returns any other.
func (c *client) noteSoldOut(s *session, bin int64, err error) error {
	if sqlstate.Of(err) != history.CheckViolation {
		return err
	}
	c.soldOut(s, bin)
	return errors.Join(errNoRow, err)
}

func (c *client) soldOut(s *session, bin int64) {
	s.op.Counts = append(s.op.Counts, history.Count{Bin: bin, Table: at(bin, "{bins}"), Units: schema.OnHand(bin), OrMore: true, Start: s.op.Start, End: c.Now()})
}
