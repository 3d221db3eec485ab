# From the repository's root: docker build -f deploy/Dockerfile -t worldcut .
# For your own game, build and copy its binary instead.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin worldcut

FROM debian:bookworm-slim
# The certificates are for backups over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/worldcut /usr/local/bin/
COPY deploy/run-machine deploy/install-directory deploy/prepare-patch /usr/local/bin/
RUN useradd --uid 10000 --no-create-home worldcut && install -d -o worldcut /var/lib/worldcut
USER 10000
VOLUME /var/lib/worldcut
ENTRYPOINT ["worldcut", "--dir", "/var/lib/worldcut"]
CMD ["status"]
