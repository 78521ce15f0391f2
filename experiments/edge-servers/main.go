//go:build ignore

// This program measures the CPU time of net/http and of fasthttp for a response of 1 KiB, with one processor and
// requests at random times: go run main.go
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	address      = "127.0.0.1:17600"
	rate         = 5000
	requestCount = 2 * rate
)

func main() {
	if len(os.Args) > 1 {
		log.Fatal(serve(os.Args[1]))
	}
	for range 3 {
		for _, name := range []string{"net/http", "fasthttp"} {
			server := exec.Command(os.Args[0], name)
			if err := server.Start(); err != nil {
				log.Fatal(err)
			}
			time.Sleep(200 * time.Millisecond)
			sendRequests()
			_ = server.Process.Kill()
			_ = server.Wait()
			fmt.Println(name, (server.ProcessState.UserTime()+server.ProcessState.SystemTime())/requestCount)
		}
	}
}

func serve(name string) error {
	runtime.GOMAXPROCS(1)
	value := make([]byte, 1<<10)
	if name == "fasthttp" {
		return fasthttp.ListenAndServe(address, func(exchange *fasthttp.RequestCtx) { exchange.Response.SetBodyRaw(value) })
	}
	return http.ListenAndServe(address, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(value)
	}))
}

func sendRequests() {
	client, dueAt := &fasthttp.HostClient{Addr: address}, time.Now()
	var requests sync.WaitGroup
	for range requestCount {
		for dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / rate)); time.Now().Before(dueAt); {
			runtime.Gosched()
		}
		requests.Go(func() {
			if _, value, err := client.Get(nil, "http://"+address+"/key"); len(value) != 1<<10 {
				log.Fatal(err)
			}
		})
	}
	requests.Wait()
}
