package checkouts_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// order is what one client asks for.
type order struct {
	attempt  int // unique to it
	key      int // its idempotency key, which is usually the same number
	customer int
	items    []item // by product
	amount   int
	abandon  bool   // it ends with ROLLBACK
	scarce   bool   // stock may run out between two tries at it, so it makes only one
	prelude  string // sent just before it first goes for the hot row
}

type item struct{ product, quantity int }

// key suits a column of text or of uuid, and does not look like a generated one.
func key(n int) string { return fmt.Sprintf("00000000-0000-0000-0000-%012x", 0xa000_0000_0000+n) }

// fragment is SQL that stands where a parameter might.
type fragment string

// attempt is one order's transaction. After an error, or a product that is sold out, it sends only ROLLBACK.
type attempt struct {
	*checkout
	order
	session *session
	think   func(next *statement) // if set, it is called between two round trips
	naive   bool                  // plant a fault: answer updates of stock unseen, and send them last

	purchase   any // its id
	statements []*statement
	postponed  []*statement
	over       bool
	committed  bool
}

func (a *attempt) retryable() bool { return slices.ContainsFunc(a.statements, (*statement).retryable) }

// do takes SQL with a ? for each argument.
func (a *attempt) do(sql string, args ...any) *statement {
	st := &statement{}
	for i, piece := range strings.Split(a.own(sql), "?") {
		if i > 0 {
			st.bind(a.checkout, args[i-1])
		}
		st.sql += piece
	}
	if a.over {
		return st
	}
	if a.think != nil && !a.flight() && len(a.statements) > 0 {
		a.think(st)
	}
	a.statements = append(a.statements, st)
	switch {
	case a.flight():
	case a.naive && strings.HasPrefix(sql, "UPDATE @stock") && !strings.Contains(sql, "RETURNING"):
		a.postponed, st.tag = append(a.postponed, &statement{sql: st.sql, args: st.args}), "UPDATE 1"
	case sql == "COMMIT" && slices.ContainsFunc(a.postponed, func(late *statement) bool { return a.session.send(late)[0].code != "" }):
		st.code = "40001"
	default:
		a.session.send(st)
	}
	a.over = st.code != ""
	return st
}

func (s *statement) bind(c *checkout, arg any) {
	if text, ok := arg.(fragment); ok {
		s.sql += c.own(string(text))
		return
	}
	s.args = append(s.args, arg)
	s.sql += "$" + strconv.Itoa(len(s.args))
}

// need gives up unless the statement found so many rows.
func (a *attempt) need(rows int, st *statement) *statement {
	a.over = a.over || !a.flight() && st.affected() != rows
	return st
}

// play runs the whole transaction.
func (a *attempt) play() {
	a.do("BEGIN")
	a.configure()
	if a.is("reads", "catalogue-before") {
		a.readCatalogue()
	}
	a.write()
	a.read()
	a.meddleWithSavepoints()
	a.do("INSERT INTO @invoice (purchase, amount) VALUES (?, ?)"+a.childReturning(), a.purchase, a.amount)
	if !a.abandon {
		a.do("COMMIT")
	}
	if a.flight() {
		a.statements = a.session.send(a.statements...)
	}
	a.committed = a.statements[len(a.statements)-1].tag == "COMMIT"
	if a.session.conn.TxStatus() != 'I' {
		a.session.run("ROLLBACK")
	}
}

func (a *attempt) configure() {
	if a.is("role", "set-role") {
		a.do("SET LOCAL ROLE clerk1")
	}
	switch a.chosen["settings"] {
	case "lock-timeout":
		a.do("SET LOCAL lock_timeout = '30s'")
	case "tenant", "changed":
		a.do("SELECT set_config('shop.tenant', ?, true)", fmt.Sprint("tenant", a.customer))
	case "zone":
		a.do("SET LOCAL TIME ZONE 'Asia/Kolkata'")
	}
}

func (a *attempt) write() {
	all := func() { a.takeAll(a.items) }
	reserve := func() { a.insertItems("@reservation", a.items) }
	lines := func() { a.insertItems("@line", a.items) }
	inTurn := func() {
		for i := range a.items {
			a.takeAll(a.items[i : i+1])
			a.insertItems("@reservation", a.items[i:i+1])
		}
	}
	for _, part := range map[string][]func(){
		"interleaved":       {a.insertPurchase, inTurn, lines},
		"stock-first":       {all, a.insertPurchase, lines, reserve},
		"stock-middle":      {a.insertPurchase, lines, all, reserve},
		"stock-last":        {a.insertPurchase, lines, reserve, all},
		"reservation-first": {a.insertPurchase, reserve, all, lines},
	}[a.chosen["order"]] {
		part()
	}
	for _, it := range a.items {
		if a.is("second-counter", "product") {
			a.do("UPDATE @product SET sold = sold + ? WHERE id = ?", it.quantity, it.product)
		}
	}
	if a.is("settings", "changed") { // whatever was sent before must have seen the old values
		a.do("SET LOCAL shop.tenant = 'changed'")
		a.do("SET LOCAL TIME ZONE 'America/Lima'")
	}
}

// reservesUnderLock says whether a reservation's id is drawn while its product's row is locked.
func (c *checkout) reservesUnderLock() bool { return !c.is("order", "stock-last", "reservation-first") }

func (a *attempt) insertPurchase() {
	returning := a.pick("returning", " RETURNING id", map[string]string{"defaults": " RETURNING id, state, made_at, extra", "star": " RETURNING *"})
	const columns = "attempt, key, customer, state, amount"
	switch a.chosen["ids"] {
	case "client":
		a.purchase = firstClientID + a.attempt
		a.do("INSERT INTO @purchase (id, "+columns+") VALUES (?, ?, ?, ?, ?, ?)"+a.childReturning(), a.purchase, a.attempt, key(a.key), a.customer, "open", 500)
	case "currval":
		a.purchase = fragment("currval('@purchase_id_seq')")
		a.do("INSERT INTO @purchase ("+columns+") VALUES (?, ?, ?, ?, ?)"+a.childReturning(), a.attempt, key(a.key), a.customer, "open", 500)
	default:
		id := a.do("INSERT INTO @purchase ("+columns+") VALUES (?, ?, ?, ?, ?)"+returning, a.attempt, key(a.key), a.customer, "open", 500).value()
		a.purchase = id
		if n, err := strconv.Atoi(id); err == nil {
			a.purchase = n
		}
	}
}

func (a *attempt) childReturning() string {
	return a.pick("returning", "", map[string]string{"defaults": " RETURNING made_at, extra", "star": " RETURNING *"})
}

func (a *attempt) insertItems(table string, items []item) {
	insert, ending := "INSERT INTO "+table+" (purchase, product, quantity) ", a.when("inserts", "on-conflict", " ON CONFLICT DO NOTHING")+a.childReturning()
	var args []any
	for _, it := range items {
		switch a.chosen["inserts"] {
		case "multi-row":
			args = append(args, a.purchase, it.product, it.quantity)
		case "select":
			a.do(insert+"SELECT ?, id, ? FROM @product WHERE id = ?"+ending, a.purchase, it.quantity, it.product)
		default:
			a.do(insert+"VALUES (?, ?, ?)"+ending, a.purchase, it.product, it.quantity)
		}
	}
	if args != nil {
		a.do(insert+"VALUES "+repeat("(?, ?, ?)", len(items))+ending, args...)
	}
}

func repeat(text string, times int) string {
	return strings.Join(slices.Repeat([]string{text}, times), ", ")
}

// takeAll takes the items from stock, inside whatever savepoints the checkout has.
func (a *attempt) takeAll(items []item) {
	if a.prelude != "" {
		a.do(a.prelude)
	}
	if a.is("savepoints", "released", "retake") {
		a.do("SAVEPOINT stock")
		defer a.do("RELEASE stock")
	}
	if a.is("savepoints", "retake") && !a.scarce {
		a.take(items)
		a.do("ROLLBACK TO stock")
	}
	a.take(items)
}

func (a *attempt) take(items []item) {
	if a.is("kind", "peek") {
		a.do("SELECT available FROM @stock WHERE product = ?", items[0].product).racy = true
	}
	var pairs, products []any
	for _, it := range items {
		pairs, products = append(pairs, it.product, it.quantity), append(products, it.product)
	}
	warehouse := a.when("stock-key", "composite", " AND warehouse = 1")
	switch a.chosen["update"] {
	case "basket":
		a.need(len(items), a.do(`UPDATE @stock SET available = available - v.n, reserved = reserved + v.n FROM (VALUES `+
			repeat("(?::int, ?::int)", len(items))+`) v (id, n) WHERE product = v.id AND available >= v.n`+warehouse, pairs...))
	case "case":
		amount := "CASE product" + strings.Repeat(" WHEN ? THEN ?::int", len(items)) + " END"
		a.need(len(items), a.do("UPDATE @stock SET available = available - "+amount+", reserved = reserved + "+amount+
			" WHERE product IN ("+repeat("?", len(items))+")"+warehouse, slices.Concat(pairs, pairs, products)...))
	default:
		for _, it := range items {
			a.takeOne(it)
		}
	}
}

// row returns the condition that finds a product's stock, and its one argument.
func (c *checkout) row(product int) (string, any) {
	column, value := "product", any(product)
	if c.is("stock-key", "text") {
		column, value = "sku", fmt.Sprint("sku", product)
	}
	test := c.pick("update", column+" = ?", map[string]string{"in-list": column + " IN (?)", "quoted": `("@stock"."` + column + `" = ?)`, "alias": "? = " + column})
	return " WHERE " + c.when("stock-key", "composite", "warehouse = 1 AND ") + test, value
}

func (a *attempt) takeOne(it item) {
	where, id := a.row(it.product)
	switch a.chosen["kind"] {
	case "for-update":
		st := a.need(1, a.do("SELECT reserved, available FROM @stock"+where+" FOR UPDATE", id))
		if st.sees = it.product; !a.over {
			available, _ := strconv.ParseFloat(st.rows[0][1], 64)
			a.over = int(available) < it.quantity
			a.do("UPDATE @stock SET available = ?, reserved = ?"+where, int(available)-it.quantity, int(st.number())+it.quantity, id)
		}
	case "returning":
		a.update(it, " RETURNING reserved").sees = it.product
	case "read-back":
		a.update(it, "")
		a.do("SELECT reserved FROM @stock"+where, id).sees = it.product
	case "mutex-near", "mutex-far":
		a.update(it, "")
		a.do("SELECT count(*) FROM "+a.pick("kind", "@line", map[string]string{"mutex-near": "@reservation"})+" WHERE product = ?", it.product).sees = it.product
	case "mutex-by-key":
		a.update(it, "")
		st := a.do("SELECT sold FROM @product WHERE id = ?", it.product)
		st.sees = it.product
		a.do("UPDATE @product SET sold = ? WHERE id = ?", int(st.number())+it.quantity, it.product)
	default:
		a.update(it, "")
	}
}

func (a *attempt) update(it item, returning string) *statement {
	const move = " SET available = available - ?, reserved = reserved + ?"
	where, id := a.row(it.product)
	sql, args := "UPDATE @stock"+move+where, []any{it.quantity, it.quantity, id}
	switch a.chosen["update"] {
	case "guarded":
		sql, args = sql+" AND available >= ?", append(args, it.quantity)
	case "alias":
		sql, args = "UPDATE @stock AS s SET available = s.available - ?, reserved = ? + s.reserved"+where+" AND s.available - ? >= 0", append(args, it.quantity)
	case "quoted":
		sql = `UPDATE "@stock" SET "available" = ("@stock"."available" - ?), "reserved" = (COALESCE("@stock"."reserved", 0) + ?)` + where
	case "stamp":
		sql = "UPDATE @stock" + move + ", changed_at = CURRENT_TIMESTAMP" + where
	case "twice":
		a.need(1, a.do("UPDATE @stock SET available = available - ?"+where, it.quantity, id))
		sql, args = "UPDATE @stock SET reserved = reserved + ?"+where, args[1:]
	}
	return a.need(1, a.do(sql+returning, args...))
}

func (a *attempt) readCatalogue() {
	a.do("SELECT price FROM @product WHERE id = ?", a.items[0].product)
}

func (a *attempt) read() {
	id := a.purchase
	if _, volatile := id.(fragment); volatile && a.is("reads", "own-purchase", "own-rows", "join", "revise") {
		id = fragment("(SELECT currval('@purchase_id_seq'))")
	}
	switch a.chosen["reads"] {
	case "catalogue-after":
		a.readCatalogue()
	case "own-purchase":
		a.do("SELECT * FROM @purchase WHERE id = ?", id)
	case "own-rows":
		a.do("SELECT * FROM @reservation WHERE purchase = ? ORDER BY product", id)
		a.do("SELECT count(*), sum(quantity) FROM @line WHERE purchase = ?", id)
	case "join":
		a.do(`SELECT l.product, p.price, r.quantity FROM @line l JOIN @product p ON p.id = l.product
			JOIN @reservation r USING (purchase, product) WHERE l.purchase = ? ORDER BY 1`, a.purchaseInJoin())
	case "revise":
		a.do("UPDATE @purchase SET state = ?, amount = amount + 1 WHERE id = ?", "placed", id)
	case "clock":
		a.do("SELECT now()")
	case "absence":
		a.do("SELECT id FROM @customer WHERE id = ?", stranger)
	}
}

// purchaseInJoin is the purchase's id without the help of its sequence.
func (a *attempt) purchaseInJoin() any {
	if a.is("ids", "currval") {
		return fragment(fmt.Sprintf("(SELECT id FROM @purchase WHERE attempt = %d)", a.attempt))
	}
	return a.purchase
}

func (a *attempt) meddleWithSavepoints() {
	if a.over || !a.is("savepoints", "undone-insert", "caught-error") {
		return
	}
	a.do("SAVEPOINT extra")
	if a.is("savepoints", "undone-insert") {
		a.do("INSERT INTO @invoice (purchase, amount) VALUES (?, 1)", a.purchase)
	} else if st := a.do("INSERT INTO @line (purchase, product, quantity) VALUES (?, ?, 9)", a.purchase, a.items[0].product); strings.HasPrefix(st.code, "23505") {
		a.over = false
	}
	a.do("ROLLBACK TO extra")
}
