// Command grpc compares the CPU that a call to a coordinator takes over package rpc and over gRPC. Both ends are in this
// process, and use the cluster's TLS. See journal/written-once.md.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"cleave/internal/base/config"
	"cleave/internal/base/rpc"
	"cleave/internal/base/secret"
)

const calls = 12_800

var request = make([]byte, 600)

func main() {
	s := secret.New()
	own, general := overRPC(s), overGRPC(s)
	for _, callers := range []int{1, 64, 1, 64, 1, 64} {
		fmt.Printf("%2d callers: rpc %v, gRPC %v of CPU a call\n", callers, cost(own, callers), cost(general, callers))
	}
}

func cost(call func() error, callers int) time.Duration {
	before := cpu()
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range calls / callers {
				check(call())
			}
		})
	}
	all.Wait()
	return (cpu() - before) / calls
}

func cpu() time.Duration {
	var use syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &use))
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

func overRPC(s secret.Secret) func() error {
	server, listener := rpc.NewServer(&config.Cluster{Secret: s}, func(string) bool { return false }), listen()
	server.Handle("call", func(_ context.Context, request []byte) ([]byte, error) { return request[:32], nil })
	go server.Serve(context.Background(), listener)
	client := rpc.Open(&config.Cluster{Secret: s, Coordinators: []config.Process{{Addr: listener.Addr().String()}}}, func() []string { return nil })
	for !client.Reaches(rpc.AnyStore) {
		time.Sleep(time.Millisecond)
	}
	return func() error {
		_, err := client.Call(context.Background(), rpc.AnyStore, "call", request)
		return err
	}
}

// bytesCodec leaves encoding out of the comparison.
type bytesCodec struct{}

func (bytesCodec) Name() string                       { return "bytes" }
func (bytesCodec) Marshal(v any) ([]byte, error)      { return v.([]byte), nil }
func (bytesCodec) Unmarshal(data []byte, v any) error { *v.(*[]byte) = data; return nil }

func overGRPC(s secret.Secret) func() error {
	server, listener := grpc.NewServer(grpc.Creds(credentials.NewTLS((&config.Cluster{Secret: s}).TLS())), grpc.ForceServerCodec(bytesCodec{})), listen()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{
		MethodName: "call",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request []byte
			if err := decode(&request); err != nil {
				return nil, err
			}
			return request[:32], nil
		},
	}}}, nil)
	go func() { check(server.Serve(listener)) }()
	client, err := grpc.NewClient(listener.Addr().String(), grpc.WithNoProxy(), grpc.WithAuthority(secret.ServerName),
		grpc.WithTransportCredentials(credentials.NewTLS((&config.Cluster{Secret: s}).TLS())), grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{})))
	check(err)
	return func() error { return client.Invoke(context.Background(), "/s/call", request, new([]byte)) }
}

func listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	return listener
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
