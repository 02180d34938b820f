# From the repository root: docker build --file deploy/Dockerfile --tag tercet:0.7.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package tercet

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates tini \
    && rm -rf /var/lib/apt/lists \
    && useradd --uid 10001 --home-dir /var/lib/tercet --create-home tercet
# For the jobs of the Helm chart.
COPY --from=registry.k8s.io/kubectl:v1.34.3 /bin/kubectl /usr/local/bin/
COPY --from=build /source/target/release/tercet /usr/local/bin/
USER 10001
WORKDIR /var/lib/tercet
# PID 1 ignores signals that it does not handle, and most roles exit by the default action.
ENTRYPOINT ["tini", "--", "tercet"]
CMD ["--help"]
