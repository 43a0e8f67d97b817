# One image serves as server, worker and client. docs/operations/kubernetes.md describes its use.
FROM golang:1.26.8 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /outstep ./cmd/outstep && mkdir /data

# The base has the public CA certificates, which workers need for hosted models.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /outstep /usr/local/bin/outstep
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
WORKDIR /data
EXPOSE 7400
ENTRYPOINT ["outstep"]
