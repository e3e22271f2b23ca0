package judge

import (
	"cmp"
	"slices"

	"cleave/examples/shop/history"
)

// sales is what the orders in the final data did to one product.
type sales struct {
	past, sold, returned int64
	read                 []history.Line // lines whose client read the stock under its lock
}

// checkStock checks that no unit was oversold, stranded or withheld.
func (j *judge) checkStock() {
	products := make([]sales, j.data.Size.Products+1)
	for _, order := range j.orders {
		for _, l := range order.checkout.Lines {
			products[l.Product].add(order, l)
		}
	}
	for id := 1; id < len(products); id++ {
		p := &products[id]
		want := Stock{Available: j.data.Size.Stock - p.sold + p.returned, Reserved: p.past + p.sold - p.returned}
		got := j.data.Stock[int64(id)]
		j.require(P3, got == want && got.Available >= 0, "product %d has stock %+v, and its orders make that %+v", id, got, want)
		if p.returned == 0 {
			j.checkLockedReads(p.read)
		}
	}
	for op := range j.ops(history.Checkout) {
		if op.Outcome == history.Declined && op.Code != history.ForeignKeyViolation {
			short := slices.ContainsFunc(op.Lines, func(l history.Line) bool { return j.data.Size.Stock-products[l.Product].sold < l.Quantity })
			j.require(P4, short, "%s was told that a product is sold out, and none ever was", described{op})
		}
	}
}

func (s *sales) add(order *life, l history.Line) {
	if order.checkout.Ref < 0 {
		s.past += l.Quantity
		return
	}
	s.sold += l.Quantity
	if order.path.has(cancelled) {
		s.returned += l.Quantity
	}
	if l.Before != 0 {
		s.read = append(s.read, l)
	}
}

// checkLockedReads checks that no two orders were told they took the same unit of a product whose stock only fell.
func (j *judge) checkLockedReads(lines []history.Line) {
	slices.SortFunc(lines, func(a, b history.Line) int { return cmp.Compare(b.Before, a.Before) })
	left := j.data.Size.Stock
	for _, l := range lines {
		j.require(P4, l.Before <= left, "an order read %d units of product %d, when at most %d were left", l.Before, l.Product, left)
		left = l.Before - l.Quantity
	}
}
