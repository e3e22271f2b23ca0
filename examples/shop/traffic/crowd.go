package traffic

import "sync/atomic"

// crowd is shoppers who join the flash sale together, and all want one product.
type crowd struct {
	number   atomic.Int64 // of crowds so far
	coming   atomic.Int64 // shoppers who are not yet queued
	unserved atomic.Int64
}

// Crowd adds so many checkouts of one product to the flash sale, all due with its next arrival. Each crowd takes another
// product, from the unpopular end, so that it finds stock.
func (g *Generator) Crowd(shoppers int64) {
	g.crowd.number.Add(1)
	g.crowd.unserved.Store(shoppers)
	g.crowd.coming.Store(shoppers)
}

func (c *client) flash() {
	if c.crowd.unserved.Load() > 0 && c.crowd.unserved.Add(-1) >= 0 {
		products := int64(c.size.Products)
		c.checkout(func() int64 { return products - c.crowd.number.Load()%products }, 1)
		return
	}
	c.checkout(c.flashProduct, 1+c.rand.IntN(maxLines))
}
