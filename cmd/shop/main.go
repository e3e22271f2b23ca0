// Command shop is a sample application for cleave: it loads a shop, plays its traffic and checks every answer.
package main

import (
	"os"

	"cleave/examples/shop/shopcli"
)

func main() { os.Exit(shopcli.Main(os.Args[1:])) }
